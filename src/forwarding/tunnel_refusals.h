#pragma once

// The PEs for which the core answers our MPLS in UDP with "destination unreachable". Such a PE may exchange
// routes perfectly, so nothing else shows that every packet to it is lost.
//
// It belongs to the data plane and is not journalled: a new owner hears the next refusal for itself.

#include <vector>

#include "routing/table.h"
#include "wire/icmp.h"

namespace perch::forwarding {

class TunnelRefusals {
 public:
  // For any ICMP message that the core brings to `own`.
  void note(Time now, const wire::IcmpMessage& message, Ipv4Address own, const routing::RemotePes& in_table);

  // Some of those that have lately refused, and to which routes still lead. In order.
  [[nodiscard]] std::vector<Ipv4Address> pes(Time now, const routing::RemotePes& in_table) const;

 private:
  struct Refusal {
    Ipv4Address pe;
    Time until{};
  };

  std::vector<Refusal> refusals_;
};

}  // namespace perch::forwarding
