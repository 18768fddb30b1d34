#pragma once

// The counters of circuits and peers in Prometheus's text format. docs/counters.md lists them.

#include <memory>
#include <string>
#include <vector>

#include "base/ids.h"
#include "controller/catalog/deleted_customer.h"

namespace perch::controller {

struct ScrapedCounters {
  std::vector<std::pair<CustomerId, std::string>> names;  // of all that were asked for
  std::vector<std::string> pages;                         // serialized proto::CounterPage, as they arrived
  std::vector<std::shared_ptr<const DeletedCustomer>> deleted;  // the earliest first
};

// Slow, and safe on any thread.
std::string metrics_text(const ScrapedCounters& counters);

}  // namespace perch::controller
