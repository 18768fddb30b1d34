#pragma once

// What a border needs of the hosts of its owner and its shadow. See journal/room-for-a-border.md.
//
// All the site's routes wait while a border does, and its copy catches up only in the time that its new host
// has left over. So such a host is kept at most half busy, and keeps Customer::reserved_bytes() free. Neither
// is a condition: they decide between hosts that fit, and customers leave only for a host that has room.
//
// A border's gate carries a session of every customer, and all are reset if it is overloaded for a hold time.
// So a site with many I/O nodes leaves a border's gate to it alone.

#include "controller/site/customer.h"

namespace perch::controller {

class BorderHosts {
 public:
  // By how much a host that has a border is too full, and too busy. A gate is too busy by one for each
  // customer.
  struct Excess {
    int64_t bytes = 0;
    int64_t cpu_us_per_s = 0;

    auto operator<=>(const Excess&) const = default;
  };

  explicit BorderHosts(const Fleet& fleet);

  [[nodiscard]] bool is_kept_for_a_border(const Node& gate) const {
    return can_spare_gates_ && gate.record.role == Role::io && gate.usage.borders > 0;
  }

  [[nodiscard]] Excess excess_of(const Node& node) const;

  // The same if the customer, which is discharged, had that seat there. For any but a border each figure is
  // at most 1, or all new customers would go to the host that is least over, before any had been measured.
  [[nodiscard]] Excess excess_with(const Customer& customer, Seat seat, const Node& node) const;

  // Whether to move that seat for a border's sake. Nothing if no border would gain or lose by it.
  [[nodiscard]] std::optional<bool> is_relieved(const Customer& customer, Seat seat, const Node& from,
                                                const Node& to) const;

 private:
  static Excess excess_by(const Node& host, Excess added);

  bool can_spare_hosts_ = false;
  bool can_spare_gates_ = false;
};

}  // namespace perch::controller
