#pragma once

// IPv6 router solicitations and advertisements (RFC 4861, 4.1 and 4.2).

#include "wire/nd.h"

namespace perch::wire {

struct PrefixInformation {
  Prefix prefix;
  bool is_autonomous = false;
  uint32_t valid_s = 0;
  uint32_t preferred_s = 0;
};

struct RouterAdvertisement {
  bool managed = false;
  bool other_config = false;
  uint16_t lifetime_s = 0;  // as a default router
  uint16_t mtu = 0;
  std::vector<PrefixInformation> prefixes;
  std::vector<IpAddress> dns_servers;
  uint32_t dns_lifetime_s = 0;
  std::vector<IpAddress> former_dns_servers;  // get a lifetime of zero
};

// Makes every check of section 6.1.1.
bool is_router_solicitation(const IpPacket& packet);

void add_router_advertisement(FrameSink& sink, const Hop& hop, const IpAddress& source,
                              const IpAddress& destination, const RouterAdvertisement& advertisement);

}  // namespace perch::wire
