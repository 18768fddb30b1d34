#pragma once

// An I/O node's part in one customer's ownership: it runs at most one term, and decides where inbound frames
// go and whose frames leave. docs/ownership.md gives the rules. A Gate lasts as long as its process, as it
// must remember what it has left.

#include "ownership/handover.h"
#include "ownership/reign.h"
#include "ownership/succession.h"
#include "wire/fabric.h"

namespace perch::ownership {

struct Steering {
  enum class Kind : uint8_t {
    closed,
    open,   // to `owner` at `epoch`; data packets to `stand_in` instead, if there is one
    hold,   // until the steering changes
    relay,  // to the next gate, which is `owner`
  };
  Kind kind = Kind::closed;
  Epoch epoch{};
  const Process* owner = nullptr;
  const Process* stand_in = nullptr;
};

class Gate {
 public:
  explicit Gate(Seat seat) : seat_(seat) {}

  // `outage` is nothing for a customer that has never been served.
  void assign(Time now, const Term& term, std::optional<Duration> outage);

  // Leaves every term below `started`. False, with nothing changed, if this gate has a later one.
  bool release(Epoch started);

  void on_signal(Time now, const Process& from, const Signal& signal);

  // Call after anything else, and when the liveness of a member has changed. Returns when to call again.
  Time poll(Time now);

  // Valid until the next call that is not const.
  [[nodiscard]] Steering steering() const;

  [[nodiscard]] bool lets_out(Incarnation sender, Epoch epoch) const {
    if (!reign_) return false;
    // Before a promotion the shadow sends only what it was given to forward as a stand-in.
    const Process* host = epoch >= reign_->epoch() ? reign_->members().host_at(epoch) : nullptr;
    return host != nullptr && host->incarnation == sender;
  }

  // As lets_out(), for the owner alone; raises the mark (rule 5).
  bool lets_segment_out(Incarnation sender, Epoch epoch, const wire::Provenance& provenance, bool lone);

  // Whether a segment has given poll() something to do. Asking clears it.
  bool take_stir() { return std::exchange(stirred_, false); }

  // Everyone whose liveness matters now.
  [[nodiscard]] std::vector<Process> peers() const;

  [[nodiscard]] Epoch epoch() const { return reign_ ? reign_->epoch() : Epoch{}; }
  [[nodiscard]] Epoch latest_term() const { return latest_ ? latest_->members.epoch : Epoch{}; }
  [[nodiscard]] bool has_speaker() const { return reign_ && !reign_->is_over(); }
  [[nodiscard]] bool is_recovering() const { return reign_ && reign_->is_recovering(); }
  [[nodiscard]] Duration last_pause() const { return last_pause_; }
  [[nodiscard]] Duration last_failover() const { return last_failover_; }
  [[nodiscard]] std::vector<std::string> waiting_for() const;

 private:
  void on_ready(Time now, const Process& from, const Ready& ready);
  void on_yield(Time now, const Process& from, const Yield& yield);

  [[nodiscard]] bool next_is_in_step() const;
  void try_to_start(Time now);
  void start(Time now, bool new_gate);
  void try_to_yield(Time now);
  bool try_to_leave(Time now, bool in_step);
  void call_off(Time now);
  void leave(Time now, bool handed_over);

  // What is known of the latest term while it has not started.
  struct Pending {
    std::optional<Succession> succession;  // if this is to be its gate
    std::optional<Ready> owner;
    bool shadow_ready = false;
    std::optional<Yield> yield;  // if another gate has asked for it
    Time wanted_until{};         // Ready and Yield are repeated for as long as they hold
    Time retry_at{};
    int failures = 0;
  };

  Seat seat_;
  std::optional<Term> latest_;
  Pending pending_;
  std::optional<Reign> reign_;
  std::optional<Handover> handover_;

  Epoch started_{};  // the latest term that this gate has started
  Epoch left_{};     // it will start no term up to this one
  Position mark_;
  Revision revision_{};  // the latest config by which an owner has acted; no later owner may have less
  Attempt attempt_{};
  bool handed_over_ = false;  // how the latest reign ended
  bool ever_served_ = false;
  bool stirred_ = false;
  std::optional<Time> fault_at_;
  Duration last_pause_{};
  Duration last_failover_{};
};

}  // namespace perch::ownership
