#pragma once

// A routing::TenantMark as extended communities. Like the sandbox's mark they are experimental and not
// transitive (RFC 7153, 2.1). So no neighbour is sent them, and the backbone filter removes any that a
// neighbour or a policy has added.
//
//   c0 51 INDEX TEXT    five characters of the tenant's name, padded with zeros; INDEX counts from 0
//   c0 52 FLAGS DIGEST  a target is shared: FLAGS has 1 if with a partner, and 2 if as an extranet
//   c0 52 04 DIGEST     of the tenant, on a claim to a public prefix and on no VPN's route

#include "routing/attributes.h"
#include "routing/tenancy.h"

namespace perch::bgp {

// Call once the route has all its targets.
void add_tenant_mark(const routing::Tenancy& tenancy, routing::Attributes& attributes,
                     const config::BackboneFilter& filter = {});

// Removes the mark, which is then kept with the next hop: customers can list their routes' attributes, and
// equal routes of different sandboxes share them.
routing::TenantMark take_tenant_mark(routing::Attributes& attributes);

config::ExtendedCommunity holder_mark(std::string_view tenant);
bool is_holder_mark(config::ExtendedCommunity community);

bool is_part_of_tenant_mark(config::ExtendedCommunity community);
size_t tenant_mark_bytes(const routing::Attributes& attributes);

}  // namespace perch::bgp
