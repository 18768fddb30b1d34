#pragma once

#include "base/metrics.h"

namespace perch::node {

// Hosts and I/O nodes both add to it, each with reasons of its own.
inline constexpr Metrics::Family kPacketsDropped{"packets_dropped_total",
                                                 "Frames that were dropped, by reason."};

}  // namespace perch::node
