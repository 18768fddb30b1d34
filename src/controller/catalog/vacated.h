#pragma once

// VNIs and addresses that a customer has given up. A gate that has not heard so would still take their frames
// for that customer, so no other may have them until every gate of its terms has heard, or is gone.

#include "controller/site/cell.h"

namespace perch::controller {

class Vacated {
 public:
  Vacated(Cell& cell, std::map<CustomerId, VacatedRecord> records)
      : cell_(cell), records_(std::move(records)) {}

  // Call before the customer changes to `next`, which is null if it is being deleted.
  void note(const Customer& customer, const config::Customer* next, Revision revision);

  // Fails if `customer` wants something that is not free yet.
  Result<> check(const config::Customer& customer, CustomerId id) const;

  void tick();

  [[nodiscard]] const std::map<CustomerId, VacatedRecord>& records() const { return records_; }

 private:
  [[nodiscard]] bool has_heard(const Process& gate, CustomerId id, Revision revision) const;

  Cell& cell_;
  std::map<CustomerId, VacatedRecord> records_;
};

}  // namespace perch::controller
