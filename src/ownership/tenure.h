#pragma once

// A host's part in one customer's ownership. docs/ownership.md gives the rules. A Tenure lasts as long as its
// process, as it must remember what it has left and what it wrote.

#include <set>

#include "ownership/signals.h"
#include "wire/fabric.h"

namespace perch::ownership {

// The host's copy of the customer, as the rules see it.
class Copy {
 public:
  virtual ~Copy() = default;

  [[nodiscard]] virtual Fitness fitness() const = 0;

  virtual void take_over(Time now, const Serve& serve) = 0;

  // Passes the marker to `next_owner` behind its last journal batch. Repeated
  // whenever the gate repeats the marker.
  virtual void stop(Time now, const Marker& marker, Incarnation next_owner, bool first) = 0;
  [[nodiscard]] virtual bool has_sent_all() const = 0;
  virtual void step_down(Time now) = 0;
};

class Tenure {
 public:
  explicit Tenure(Seat seat) : seat_(seat) {}

  // Null while the host holds nothing of the customer.
  void attach(Copy* copy) { copy_ = copy; }

  void assign(const Term& term);

  // Word, from anyone, that `owner` has been let out at `epoch`. It can depose this host but never start it.
  void learn_of_owner(Time now, Epoch epoch, const Process& owner);

  // Leaves every term below `started`. False, with nothing changed, if this host is in a later one.
  bool release(Time now, Epoch started);

  // Leaves every term for good, and tells the gate.
  void resign(Time now);

  void on_signal(Time now, const Process& from, const Signal& signal);

  // The marker has come through the journal.
  void on_caught_up(const Marker& marker);

  // Tells a gate that sent a frame at `epoch` if this host has left that term.
  void correct(const Process& gate, Epoch epoch);

  void on_wrote(const wire::Provenance& batch) { wrote_ = batch; }

  // Call after anything else, and when the copy's fitness has changed.
  Time poll(Time now);

  [[nodiscard]] bool is_serving() const { return serving_; }
  [[nodiscard]] bool is_stopped() const { return stopped_; }

  [[nodiscard]] bool serves(Incarnation gate, Epoch epoch) const {
    return serving_ && epoch == epoch_ && gate == current_->gate.incarnation;
  }
  [[nodiscard]] bool may_stand_in(Incarnation gate, Epoch epoch) const;

  // The latest owner that this host knows of.
  [[nodiscard]] Epoch epoch() const { return epoch_; }
  [[nodiscard]] const Process& owner() const { return owner_; }

  // While serving.
  [[nodiscard]] const Process& gate() const { return current_->gate; }
  [[nodiscard]] Incarnation shadow() const;

  [[nodiscard]] Epoch latest_term() const { return latest_ ? latest_->members.epoch : Epoch{}; }

  // The gates of the terms that it is still in.
  [[nodiscard]] std::vector<Process> gates() const;

 private:
  void on_serve(Time now, const Process& from, const Serve& serve);
  void on_marker(Time now, const Process& from, const Marker& marker);
  void on_yield(Time now, const Process& from, const Yield& yield);
  bool stands_by_gate(Time now, const Yield& yield);

  [[nodiscard]] const Members* find(Epoch epoch) const;
  [[nodiscard]] bool has_left(Epoch term) const { return term < floor_ || left_.contains(term); }
  [[nodiscard]] bool is_in(const Members& term) const {
    return term.has_host(seat_.self) && !has_left(term.epoch);
  }
  [[nodiscard]] Left testimony(Epoch term, Incarnation gate) const;
  void leave_below(Epoch term);
  void step_down(Time now);

  Seat seat_;
  Copy* copy_ = nullptr;
  std::optional<Term> latest_;
  std::optional<Members> current_;  // the term of the latest Serve

  Epoch epoch_{};
  Process owner_;
  bool serving_ = false;
  bool stopped_ = false;
  bool owes_stopped_ = false;
  Marker marker_;      // the latest that stopped it
  Attempt settled_{};  // by the gate of the current term
  bool owes_answer_ = false;
  Fitness said_;

  Epoch floor_{};
  std::set<Epoch> left_;  // at or above the floor
  wire::Provenance wrote_;
  Time ready_at_{};
  std::optional<Time> first_asked_at_;  // to yield to the latest term
};

}  // namespace perch::ownership
