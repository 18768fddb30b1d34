// The part of the Fabric through which the rules of ownership reach each link's leases.

#include "node/fabric.h"

namespace perch::node {

uint32_t Fabric::lease_generation(Incarnation gate) const {
  const Link* link = find(gate);
  return link == nullptr ? 0 : link->lease_.sent().generation;
}

// A link is forgotten only long after its last renewal.
Time Fabric::revoke_leases(Incarnation gate, uint32_t generation) {
  const auto found = links_.find(gate);
  return found == links_.end() ? Time{} : found->second->lease_.revoke(generation, ++lease_generations_);
}

wire::LeaseRenewal Fabric::renewal_from(Incarnation grantor) const {
  const Link* link = find(grantor);
  return link == nullptr ? wire::LeaseRenewal{} : link->renewal();
}

// After a new generation, those who watch the peer must ask for their grants again.
void Fabric::take_renewal(Time now, Link& link, const wire::LeaseRenewal& renewal) {
  const uint32_t known = link.renewal().generation;
  if (known != 0 && renewal.generation > known) note_change(link);
  link.lease_.on_renewal(now, renewal);
}

}  // namespace perch::node
