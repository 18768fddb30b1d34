#pragma once

// What one customer's gate makes of the last words of a host that has crashed while working for that
// customer.
//
// The shadow would be given the same input, and would crash too. Its host has just taken over the other
// customers of the first, and has their only copies. So the gate is not told of the owner's end until those
// have had time to get new shadows. To the rules of ownership that is only a failure that is detected late.
//
// A host that hangs says its last words only after the gate would have promoted the shadow. So the wait
// begins when its deputy says that it is stuck. The call may yet end, so that blames nobody. A host that is
// short of CPU takes longer over its last words than anybody waits for a silent one, so the leader is told
// for as long as the deputy speaks.

#include <map>

#include "config/site.h"
#include "ownership/signal_port.h"

namespace perch::io {

class CrashWatch final : public ownership::Peers {
 public:
  explicit CrashWatch(ownership::Peers& real) : real_(real) {}

  // A customer whose sessions would not outlive the wait is spared it, as it may be blamed by mistake.
  void configure(const config::Router& config);
  void set_bfd_silence(Duration silence);  // for which the customer can do without an owner
  void set_short_hold(uint32_t hold_s);    // that a peer has negotiated; zero if none has

  // Only the first from each process counts.
  void on_last_words(Time now, Incarnation host, bool conceal);
  void on_stuck(Time now, Incarnation host);
  void on_hang(Time now, Incarnation host);  // the same notice, from any host of the customer's
  Time poll(Time now);

  // By the config and by what the peers have negotiated, BGP outlives a silence of 4 s.
  [[nodiscard]] bool has_long_hold_times() const { return can_wait_ && !has_hasty_peer_; }

  [[nodiscard]] bool has_stuck_host() const { return stuck_ && stuck_->is_awaited; }
  [[nodiscard]] bool hangs_a_host() const { return hangs_a_host_; }

  // Those that have crashed lately, for the leader.
  void for_each_crashed(auto visit) const {
    for (const auto& [host, until] : crashed_) visit(host);
  }

  [[nodiscard]] ownership::Liveness liveness(Incarnation peer) const override {
    return peer == concealed_ ? ownership::Liveness::up : real_.liveness(peer);
  }

  void send(const ownership::Process& to, CustomerId customer, const ownership::Signal& signal) override {
    real_.send(to, customer, signal);
  }
  [[nodiscard]] Duration silence(Incarnation peer) const override { return real_.silence(peer); }
  [[nodiscard]] Duration observed_silence(Incarnation peer) const override {
    return has_stuck_host() && stuck_->host == peer ? Duration{} : real_.observed_silence(peer);
  }
  [[nodiscard]] ownership::Loss loss(Incarnation peer) const override {
    return peer == concealed_ ? ownership::Loss{} : real_.loss(peer);
  }
  void note_false_alarm(Incarnation peer) override { real_.note_false_alarm(peer); }
  [[nodiscard]] Duration stamp_age(Incarnation peer) const override { return real_.stamp_age(peer); }
  [[nodiscard]] Duration stretched(Duration time) const override { return real_.stretched(time); }
  [[nodiscard]] bool has_answered(Incarnation peer, Time until) const override {
    return real_.has_answered(peer, until);
  }

 private:
  struct Stuck {
    Incarnation host{};
    Time wait_until;
    Time lapses_at;  // unless the deputy says it again
    bool is_awaited = true;
  };

  struct Hang {
    Time began_at;
    Time lapses_at;
  };

  [[nodiscard]] bool can_wait() const { return has_long_hold_times() && !has_hasty_bfd_; }

  ownership::Peers& real_;
  std::map<Incarnation, Time> crashed_;  // and until when that is news
  std::optional<Incarnation> concealed_;
  std::optional<Stuck> stuck_;
  std::map<Incarnation, Hang> hangs_;
  bool hangs_a_host_ = false;
  bool can_wait_ = false;  // by the config
  bool has_hasty_peer_ = false;
  bool has_hasty_bfd_ = false;
};

}  // namespace perch::io
