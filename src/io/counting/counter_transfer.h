#pragma once

// Carries a customer's counters from gate to gate, beside the handover and without delaying it.
//
// A new gate counts from zero. A gate that has left reports its final counts, with the terms that they cover,
// and the leader passes them on (controller/site/counter_relay.h). The new gate adds them if they reach up to
// the last term that ran before its own, so nothing is added twice and no gap goes unnoticed. Until then, or
// until the leader says that they are lost, its counters cannot be read. It then goes on from the standby's
// copy (counter_copy.h) or the leader's last reading, whichever is higher, and notes the gap.

#include "io/counting/counter_copy.h"
#include "ownership/signal_port.h"
#include "ownership/signals.h"
#include "ownership/term.h"

namespace perch::io {

class CounterTransfer {
 public:
  explicit CounterTransfer(CircuitCounters& counters) : counters_(counters) {}

  // The signals by which earlier terms are fenced also tell which of them ran.
  void on_signal(const ownership::Signal& signal);

  // `epoch` is the one that the gate lets out, if any. A gate that `holds_frames` is between two terms, of
  // which the next may be its own too.
  void follow_gate(Time now, Epoch epoch, bool holds_frames, uint64_t unix_ms);

  // A standby may have taken over and died with the owner, and nobody else need know that their term ran. So
  // a term that begins without a word from either has a gap. Call the second after follow_gate().
  void on_assign(const ownership::Term& term, Incarnation self);
  void doubt_silent_terms(const ownership::Peers& peers);

  void on_order(const proto::EarlierCounts& order);
  void discard();

  // Nothing unless this node counts.
  [[nodiscard]] std::optional<Epoch> counted_term() const {
    return state_ == State::counting ? std::optional(last_term_) : std::nullopt;
  }
  [[nodiscard]] proto::Counts terms() const;  // with no figures
  [[nodiscard]] proto::Counts counts() const;
  [[nodiscard]] std::vector<proto::Counts> all_counts() const;  // that no successor has; the latest last
  KeptCopy& copy() { return copy_; }                            // of another gate's
  [[nodiscard]] proto::Counts copied_counts(Time now) const {
    return copy_.counts(state_ == State::counting ? began_at_ : now);
  }

  void report_state(proto::GateReport& report) const;
  void report_counts(Time now, proto::GateReport& report) const;

  [[nodiscard]] bool is_readable() const { return state_ == State::counting && !lacks_term_; }
  [[nodiscard]] bool has_counts() const { return state_ != State::empty || !earlier_.empty(); }

 private:
  enum class State : uint8_t {
    empty,
    counting,
    final,  // this node has ceased to be the gate
  };

  void add(const proto::Counts& counts);
  void give_up(const proto::EarlierCounts& order);  // no more earlier counts will come
  [[nodiscard]] bool follows(const proto::Counts& counts) const;

  CircuitCounters& counters_;
  KeptCopy copy_;
  State state_ = State::empty;
  Epoch first_term_{};  // of those that `counters_` cover
  Epoch last_term_{};
  std::optional<Epoch> lacks_term_;  // as in proto::Counts
  Time began_at_{};
  uint64_t last_term_unix_ms_ = 0;  // when it began
  Epoch assigned_term_{};
  std::vector<std::array<Incarnation, 2>> witnesses_;  // the standby and the owner of each term before that
  Epoch ran_{};                                        // the latest term known to have run
  std::vector<proto::Counts> earlier_;  // from earlier times as the gate, and not yet passed on
};

}  // namespace perch::io
