#pragma once

// Fills in `vpn.extranet_targets` for a VPN that spans sites and tenants. Each side must list the target, and
// only a client can reach both.

#include "cli/configuring/collisions.h"
#include "cli/configuring/delivery.h"

namespace perch::cli {

// Amends the customers of `deliveries`: a new user of a target joins the extranet that its tenant, or a
// partner in its site, is in. With `share_targets`, so do all users of a target of theirs that is not one VPN
// yet. Returns the deliveries for those of them that no file has.
std::vector<Delivery> join_extranets(const Target& fleet, bool share_targets, const Identities& before,
                                     const Identities& after, std::vector<Delivery>& deliveries);

}  // namespace perch::cli
