// The catalog's part in `site.shared`: every customer has its templates filled in.

#include "config/shared.h"
#include "controller/catalog/catalog.h"

namespace perch::controller {

// Only in memory: a new leader fills in what it reads from etcd, so a template's change writes one record.
void Catalog::refill_templates() {
  for (const auto& [name, id] : cell_.ids) {
    Customer& customer = cell_.customers.at(id);
    auto filled = with_templates(customer.stored, *cell_.site);
    if (filled == customer.stored) continue;
    customer.stored = std::move(filled);
    cell_.switches.set_customer(id, customer.config());
    cell_.to_plan.insert(id);
  }
}

Catalog::Record Catalog::with_templates(const Record& stored, const config::Site& site) {
  if (!config::uses_templates(stored->config)) return stored;
  const auto filled = std::make_shared<CustomerRecord>(*stored);
  config::fill_templates(filled->config, site.shared);
  return filled->config == stored->config ? stored : filled;
}

}  // namespace perch::controller
