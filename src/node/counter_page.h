#pragma once

// A node's answer to the leader's ScrapeCounters. Each is short, so that no packet waits long behind it, and
// the node remembers nothing between two.

#include <set>

#include <absl/functional/function_ref.h>

#include "base/ids.h"
#include "proto/control.pb.h"

namespace perch::node {

// Fills in a customer's counters, and returns how many circuits or peers that took: none if this node is not
// the one that counts for it.
using WriteCounters = absl::FunctionRef<size_t(CustomerId, proto::CounterPage::Customer&)>;

proto::FromNode counter_page(const proto::ScrapeCounters& request, const std::set<CustomerId>& held,
                             WriteCounters write);

}  // namespace perch::node
