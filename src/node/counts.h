#pragma once

// Puts together what several nodes know of one customer's counters. The keys of the circuits cease to mean
// anything.

#include "base/time.h"
#include "proto/control.pb.h"

namespace perch::node {

// Those of a circuit or a customer that is gone.
inline constexpr Duration kLastCountsShownFor = 1h;

// Both are readings of the same counters, so the higher is the later.
void raise(proto::Counts& counts, const proto::Counts& other);

// `later` is of a gate that began from zero where `counts` end.
void add(proto::Counts& counts, const proto::Counts& later);

}  // namespace perch::node
