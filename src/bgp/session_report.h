#pragma once

// The part of a row of `perch show peers` that is the same for a customer's sandbox and for a border.

#include <nlohmann/json_fwd.hpp>

#include "bgp/attribute.h"
#include "bgp/session.h"
#include "bgp/session_states.h"
#include "config/customer.h"

namespace perch::bgp {

struct PeerCounters {
  uint32_t updates_received = 0;
  uint32_t treated_as_withdrawn = 0;  // UPDATEs, by RFC 7606 or for their next hop
  uint32_t attributes_discarded = 0;  // UPDATEs that lost one or more
  uint32_t bad_signatures = 0;        // segments
  uint32_t bad_ttls = 0;
  AttributeType last_damaged{};
};

nlohmann::json describe_session(Time now, const Session& session, const PeerCounters& counters);
// Without the figures of its routes.
PeerStatistics statistics_of(Time now, const Session& session, const PeerCounters& counters);

nlohmann::json describe_max_prefix(const config::MaxPrefix& max_prefix, uint64_t routes);

}  // namespace perch::bgp
