#include "wire/icmp.h"
#include "wire/router_discovery.h"

// The input is the options, so that the checksum is right.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace perch;
  const wire::IpHeader header{{Family::ipv6}, wire::kAllNodes, wire::Protocol::icmpv6, wire::kNdHopLimit};
  const wire::IcmpMessage message{{133}, 0, {data, size}};
  Buffer payload(message.size());
  wire::write_icmp(payload, header, message);
  PERCH_CHECK(!wire::is_router_solicitation({header, {}, payload}) || size % 8 == 0);
  return 0;
}
