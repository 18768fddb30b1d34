#include "controller/planning/sweep.h"

#include "controller/site/reports.h"

namespace perch::controller {

void Sweep::tick() {
  const Time now = cell_.now();
  if (nodes_.poll()) site_changed_at_ = now;
  auto next = cell_.customers.upper_bound(swept_to_);
  for (size_t n = cell_.customers.size() / kTicksPerRound + 1; n > 0 && next != cell_.customers.end();
       --n, ++next) {
    swept_to_ = next->first;
    visit(next->second, now);
  }
  if (next != cell_.customers.end()) return;
  swept_to_ = {};
  ++round_;
}

void Sweep::visit(Customer& customer, Time now) {
  const bool has_cause = customer.rest >= Rest::unsettled ||
                         (customer.rest == Rest::improvable && customer.swept_at < site_changed_at_);
  if (!has_cause && (raw(customer.id) + round_) % rounds_per_resync_ != 0) return;
  if (customer.rest != Rest::improvable) reread_reports(cell_, customer);
  cell_.unsettle(customer);
  const bool was_queued = !cell_.to_plan.insert(customer.id).second;
  customer.rest = has_cause || was_queued ? Rest::swept : Rest::resynced;
  customer.swept_at = now;
}

}  // namespace perch::controller
