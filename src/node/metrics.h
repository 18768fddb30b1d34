#pragma once

#include "base/metrics.h"

namespace perch::node {

// Hosts and I/O nodes both add to it, each with reasons of its own.
inline constexpr Metrics::Family kPacketsForwarded{
    "packets_forwarded_total", "Packets that sandboxes, or their tables at a gate, forwarded."};
inline constexpr Metrics::Family kPacketsDropped{"packets_dropped_total",
                                                 "Frames that were dropped, by reason."};

}  // namespace perch::node
