#include "controller/site/well_customers.h"

namespace perch::controller {

WellCustomers::WellCustomers(const Cell& cell)
    : cell_(cell), others_(cell.unwell.begin(), cell.unwell.end()) {
  others_.insert(cell.unsettled.begin(), cell.unsettled.end());
  const Time now = cell.now();
  for (const auto& [name, node] : cell.fleet.nodes()) {
    const NodePaths& paths = node.paths;
    const bool is_sound = cell.fleet.has_fresh_report(node.process(), now) && node.silences.empty() &&
                          paths.count_links(node::LinkVerdict::slow) == 0 && paths.unproven.empty() &&
                          paths.poor.empty() && paths.narrow.empty();
    if (!is_sound) others_.insert(node.customers.begin(), node.customers.end());
  }
}

const WellCustomers::Named& WellCustomers::others() const& {
  if (named_) return *named_;
  Named& named = named_.emplace();
  for (const CustomerId id : others_) {
    const Customer& customer = cell_.customers.at(id);
    if (!customer.deleted && !customer.is_border()) named.emplace_back(customer.name(), id);
  }
  std::ranges::sort(named);
  return named;
}

}  // namespace perch::controller
