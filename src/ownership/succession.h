#pragma once

// A gate's proof that the terms of other gates are dead, so that it may start the next (rules 2 to 4).
//
// The terms are taken newest first. Leaving one that never started harms nobody, and one that did start had
// outlived all before it. So the term that is serving the customer is always the last to be asked, and an
// attempt that stalls leaves it alone.

#include <map>

#include "ownership/signals.h"

namespace perch::ownership {

class Succession {
 public:
  // `started` is the latest term that this gate has itself started.
  Succession(Seat seat, const Term& next, Epoch started);

  void on_left(Time now, const Process& from, const Left& left);

  // Asks whoever has still to answer. True once the other gates' terms are dead and their frames have
  // expired.
  bool pursue(Time now, bool in_step);

  // The highest position that can have left the site in those terms.
  [[nodiscard]] Position mark() const { return mark_lost_ ? Position{next_, 0} : mark_; }

  // The host that wrote the mark, if it was a host that told us.
  [[nodiscard]] Incarnation witness() const { return witness_; }

  // A term that is later than this gate's own is known to have started.
  [[nodiscard]] bool overtaken() const { return term_of(mark_.epoch) > started_; }

  [[nodiscard]] bool handed_over() const { return handed_over_; }
  [[nodiscard]] std::vector<std::string> waiting_for() const;

 private:
  bool is_dead(Time now, const Members& term);
  [[nodiscard]] bool rests_on_hearsay(const Members& term) const;
  void ask(const Members& term, bool in_step);
  [[nodiscard]] bool has_left(const Process& process) const { return left_.contains(process.incarnation); }
  [[nodiscard]] bool is_out(const Process& process) const;

  Seat seat_;
  Epoch next_;
  Incarnation next_owner_;
  Epoch started_;
  std::vector<Members> remaining_;  // oldest first

  // Who has left the newest remaining term, and when the last frame that they sent in it expires.
  std::map<Incarnation, Time> left_;

  Position mark_;
  bool mark_lost_ = false;
  Incarnation witness_{};
  bool handed_over_ = false;
  Time expired_at_{};
  Time ask_at_{};
};

}  // namespace perch::ownership
