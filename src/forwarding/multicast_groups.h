#pragma once

#include "forwarding/interfaces.h"

namespace perch::forwarding {

// The IPv6 groups that we listen to there. A switch that snoops MLD passes us only those that we report (RFC
// 4861, 6.2.2 and 7.2.1).
std::vector<IpAddress> multicast_groups_on(const Interface& interface, const MacAddress& mac);

}  // namespace perch::forwarding
