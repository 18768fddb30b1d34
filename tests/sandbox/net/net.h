#pragma once

// Sandboxes that peer with each other in virtual time, each on a host whose clock is its own.

#include <deque>
#include <functional>
#include <map>

#include <nlohmann/json.hpp>

#include "base/random.h"
#include "frames.h"
#include "sandbox/copy.h"

namespace perch::test {

// Does for one sandbox what hosts do. Anything that a host would count as a failure throws.
class Router {
 public:
  Router(Time now, config::Router config);

  void configure(Time now, const std::function<void(config::Customer&)>& edit);
  void configure_site(Time now, const std::function<void(config::Site&)>& edit);
  void on_frame(Time now, const Sent& frame) { owner_->on_frame(now + skew_, frame.frame(), out()); }
  std::vector<Sent> run_round(Time now);

  // A chunk is copied each round, and from then on the shadow follows the journal.
  void start_shadow(size_t chunk_bytes);
  [[nodiscard]] bool has_shadow() const { return shadow_ != nullptr; }
  void hand_over(Time now);
  void replace_owner(std::unique_ptr<sandbox::Sandbox> owner) {
    owner_ = std::move(owner);
    std::ignore = sent_.take();
  }

  // The owner dies, and nothing runs until one of the calls that follow.
  void crash() { owner_.reset(); }
  void resume_shadow(Time now);
  void restart_shadow(Time now, Duration outage, const std::optional<bgp::ToldPeers>& told = {});
  void start_replacement(Time now, Duration outage, const std::optional<bgp::ToldPeers>& told = {});

  void announce(Time now) { owner_->announce(now + skew_, out()); }
  void shut_down(Time now) { owner_->shut_down(now + skew_, out()); }

  [[nodiscard]] nlohmann::json show(Time now, std::string_view what,
                                    const nlohmann::json& arguments = nlohmann::json::object()) const;
  [[nodiscard]] bool takes(const Sent& frame) const;
  [[nodiscard]] sandbox::Sandbox& owner() { return *owner_; }
  [[nodiscard]] sandbox::Sandbox& shadow() { return *shadow_; }
  [[nodiscard]] const config::Router& config() const { return config_; }

  // If set, batches go here and not to the shadow.
  std::function<void(Buffer)> divert_journal;
  uint32_t backbone_allowance = 1000;  // for each slice

 private:
  struct Copy {
    std::unique_ptr<sandbox::CopySender> sender;
    sandbox::CopyReceiver receiver;
    size_t chunk_bytes = 0;
    std::vector<Buffer> batches;  // since the snapshot
  };

  sandbox::Output out() { return {sent_, sent_}; }
  [[nodiscard]] Duration shadow_skew() const { return 17h - skew_; }
  void ship_journal(Time now, bool with_counters);
  void copy_chunk(Time now);
  void promote();

  config::Router config_;
  Duration skew_{};
  Capture sent_;
  std::unique_ptr<sandbox::Sandbox> owner_;
  std::unique_ptr<sandbox::Sandbox> shadow_;
  std::unique_ptr<Copy> copy_;
};

class Net {
 public:
  static constexpr Duration kRound = 1ms;

  Router& add(config::Router config);
  void inject(const Sent& frame) { in_flight_.emplace(now, frame); }

  void run_round();
  void run_for(Duration duration);
  bool run_until(const std::function<bool()>& done, Duration limit = 120s);

  Time now{1h};
  Random random;
  double loss = 0;
  uint64_t jitter_rounds = 0;
  std::function<void(const Sent&)> tap;  // sees every frame that is sent
  std::function<bool(const Sent&)> drops;
  std::deque<Router> routers;

 private:
  std::multimap<Time, Sent> in_flight_;
};

}  // namespace perch::test
