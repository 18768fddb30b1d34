#pragma once

// Which route targets a customer uses, and whom it lets use them too.

#include <span>

#include "config/customer.h"

namespace perch::config {

// All that it exports or adds in a policy, in order of value.
std::vector<ExtendedCommunity> targets_sent_by(const Customer& customer);

// All that it imports, exports or adds in a policy, in order of value. `with` is empty where it shares none.
std::vector<SharedTarget> targets_used_by(const Customer& customer);

// Sets `vpn.extranet_targets` to those of `targets` that the customer uses, in order. With none it is unset.
void set_extranet_targets(Customer& customer, std::vector<ExtendedCommunity> targets);

// For a customer that was stored in format 4, when routes named no tenant. It exchanged routes with whoever
// used its targets, in any site, and no site knows who that was. All of those get this same upgrade, so they
// stay one VPN, which no later customer joins by mistake.
void upgrade_to_tenants(Customer& customer);

// A route names the partners of each of its shared targets, in an extended community each. It has room for so
// many beside the most attributes that the filter passes.
size_t room_for_partners(const BackboneFilter& filter, std::string_view tenant);

// Those targets among a route's `communities` whose partners it has no room to name.
std::vector<ExtendedCommunity> targets_with_unnamed_partners(std::span<const ExtendedCommunity> communities,
                                                             const std::vector<SharedTarget>& shared,
                                                             std::span<const ExtendedCommunity> extranets,
                                                             size_t room);

// Whether `name` is among those that a SharedTarget's `with` stands for.
bool names_customer(const std::vector<std::string>& with, std::string_view name);

}  // namespace perch::config
