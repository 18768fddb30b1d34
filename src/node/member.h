#pragma once

// What hosts and I/O nodes have in common: the fabric, a leader to obey, and reports to send it.

#include "base/result.h"
#include "config/site.h"
#include "node/controller_link.h"
#include "node/departure.h"
#include "node/fabric.h"
#include "node/report_filter.h"
#include "node/report_window.h"

namespace perch::node {

class Member : public runtime::Node {
 public:
  void on_datagrams(runtime::Socket socket, std::span<const Datagram> datagrams) final;
  void on_message(runtime::StreamId stream, Bytes message) final;
  void on_closed(runtime::StreamId stream, runtime::CloseReason reason) final;
  Time poll() final;
  void leave() final;
  void blame(CustomerId customer) final { fabric_.send_last_words(customer); }
  [[nodiscard]] bool has_left() const final { return departure_ && departure_->is_over(); }
  void measure(Metrics& metrics) override;

  [[nodiscard]] bool is_fenced() const { return fenced_; }

 protected:
  Member(const Settings& settings, proto::Role role, runtime::Network& network);

  virtual void on_bundle(Time now, const Bundle& bundle) = 0;
  virtual void on_outside(Time /*now*/, const Datagram& /*datagram*/) {}
  // The bytes of the datagrams from outside last until this is called.
  virtual void after_outside() {}
  virtual void on_order(Time now, const proto::FromController& order) = 0;
  virtual void on_peer_message(Time now, runtime::StreamId stream, Bytes message) = 0;
  virtual void on_peer_closed(Time /*now*/, runtime::StreamId /*stream*/) {}

  // `liveness_changed` is for any watched peer.
  virtual Time work(Time now, bool liveness_changed) = 0;

  // Adds the customers that take_changed() yields, or all of them with fresh figures.
  virtual void report(Time now, proto::Report& report, bool all) = 0;

  void report_soon(CustomerId customer);
  [[nodiscard]] Duration figures_interval() const;
  void report_soon() { report_wanted_ = true; }
  std::set<CustomerId> take_changed() { return std::exchange(changed_, {}); }

  void answer(uint64_t query, Result<std::string> json);
  void send_to_leader(const proto::FromNode& message) { controllers_.send(message); }

  [[nodiscard]] const Settings& settings() const { return settings_; }
  [[nodiscard]] runtime::Network& network() const { return network_; }
  Fabric& fabric() { return fabric_; }
  [[nodiscard]] bool is_leaderless(Time now) const { return now >= led_at_ + ownership::kLeaderlessAfter; }

  // The site's, or the nearest to it that we speak.
  [[nodiscard]] const Format& format() const { return format_; }

  // Nothing if it was left out, or cannot be read.
  [[nodiscard]] std::optional<config::Router> config_in(const proto::Assign& order) const;

 private:
  void on_lead(Time now, const proto::Lead& lead);
  void on_trials(const proto::Trials& trials);
  Time send_report(Time now);

  Settings settings_;
  proto::Role role_;
  runtime::Network& network_;
  Fabric fabric_;
  std::vector<Watch> trials_;
  ControllerLink controllers_;
  ReportWindow window_;
  ReportFilter filter_;
  std::optional<Departure> departure_;
  Format format_ = settings_.formats.oldest;
  bool fenced_ = false;
  std::set<CustomerId> changed_;
  bool report_wanted_ = false;
  Time led_at_{};
  Time polled_at_{};
  Time reported_at_{};
  Time figures_at_{};
};

}  // namespace perch::node
