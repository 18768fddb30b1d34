#include "node/restarter.h"

#include <spdlog/spdlog.h>

#include "base/random.h"

namespace perch::node {
namespace {

class Restarter final : public runtime::Node {
 public:
  Restarter(Settings settings, MakeMember make)
      : settings_(std::move(settings)), make_(std::move(make)), member_(make_(settings_)) {}

  void on_datagrams(runtime::Socket socket, std::span<const Datagram> datagrams) override {
    member_->on_datagrams(socket, datagrams);
  }

  [[nodiscard]] std::optional<runtime::Sender> sender_of(const Datagram& datagram) const override {
    return member_->sender_of(datagram);
  }

  void on_message(runtime::StreamId stream, Bytes message) override {
    member_->on_message(stream, message);
    if (!member_->is_fenced()) return;
    spdlog::error("event=fenced action=starting_afresh");
    settings_.self.incarnation = Incarnation{mix(raw(settings_.self.incarnation))};
    member_.reset();
    member_ = make_(settings_);
    if (leaving_) member_->leave();
  }

  void on_closed(runtime::StreamId stream, runtime::CloseReason reason) override {
    member_->on_closed(stream, reason);
  }

  Time poll() override { return member_->poll(); }
  void blame(CustomerId customer) override { member_->blame(customer); }
  void measure(Metrics& metrics) override { member_->measure(metrics); }

  void leave() override {
    leaving_ = true;
    member_->leave();
  }

  [[nodiscard]] bool has_left() const override { return member_->has_left(); }

 private:
  Settings settings_;
  MakeMember make_;
  std::unique_ptr<Member> member_;
  bool leaving_ = false;
};

}  // namespace

std::unique_ptr<runtime::Node> restart_when_fenced(Settings settings, MakeMember make) {
  return std::make_unique<Restarter>(std::move(settings), std::move(make));
}

}  // namespace perch::node
