#pragma once

// Rule 10, as a gate keeps it for one customer: whose grants it holds, and which of them let it forward by
// the customer's table. A kernel program goes on while its process is paused or dead, so the program itself
// is given the rule, and looks at the clock for each packet.

#include <absl/container/inlined_vector.h>

#include "ownership/signal_port.h"
#include "wire/fabric.h"

namespace perch::ownership {

// One series of renewals, which all the customers that it was granted for share.
struct Grantor {
  Incarnation node{};  // zero for the leader
  uint32_t generation = 0;
  Time not_after = kNever;  // later renewals do not count

  auto operator<=>(const Grantor&) const = default;
};

// It holds until `deadline`, while both grantors of any one pair renew it. The empty lease is the fence.
struct Lease {
  absl::InlinedVector<std::pair<Grantor, Grantor>, 4> pairs;
  Time deadline = kNever;

  bool operator==(const Lease&) const = default;
};

// The gate's copy of the customer's table, as the rules see it.
class TableControl {
 public:
  virtual ~TableControl() = default;

  // Returns only when no packet can leave any more by what this takes away (rule 11).
  virtual void set_lease(const Lease& lease) = 0;
};

class HeldGrants {
 public:
  void on_grant(const Process& from, const LeaseGrant& grant);

  // The leader has assigned `term`, and had renewed its lease that far. `running` is the term that this gate
  // runs, if any.
  void on_assign(const Term& term, const Members* running, const wire::LeaseRenewal& leaders);

  // This gate has started `running`, and `latest` is the last that it was assigned.
  void on_start(const Term& latest, const Members& running);

  // Asks the members of these terms, of which any may be null, and forgets the others. Returns when to call
  // again.
  Time poll(Time now, const SignalPort& port, std::initializer_list<const Members*> terms);

  // For a gate that lets `epoch` of `running` out. Each pair overlaps every set of members whose word lets
  // another gate start.
  [[nodiscard]] Lease lease(const Members& running, Epoch epoch) const;

 private:
  struct Grant {
    Epoch term{};
    Grantor grantor;
    Time asked_since = kNever;
    Time ask_at{};
  };

  Time ask(Time now, const SignalPort& port, Epoch term, const Process& member);
  void review_leaders_grant(const Term& latest, const Members& running, Time renewed_until);
  [[nodiscard]] Grantor grantor(Epoch term, const std::optional<Process>& member) const;

  std::vector<Grant> grants_;

  // The leader's renewals say that it has made no term since the last that it assigned here. They count
  // beside a member only while every term that is known could start only with the word of that member or of
  // this gate.
  uint32_t leaders_generation_ = 0;
  Grantor leader_with_standby_;
  Grantor leader_with_shadow_;
};

}  // namespace perch::ownership
