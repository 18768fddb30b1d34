#pragma once

// Internet access. The Internet is one VPN with three route targets, and a customer's `internet` says by
// which of them it imports and exports. See docs/internet.md.

#include "config/numbering.h"

namespace perch::config {

// Packets under it can reach only the customer's public prefixes. A label means something only to its own
// sandbox, so any but the first will do.
constexpr Label public_label(Label first) { return Label{static_cast<uint32_t>(first) ^ 1}; }

// A public prefix is in the customer's VPN too, and a reflector passes on one route for each RD and prefix.
inline RouteDistinguisher public_rd(const Identity& identity) {
  const Ipv4Address address = identity.address.value_or(Ipv4Address{});
  return rd_by_address(address,
                       identity.rd == rd_by_address(address, UINT16_MAX) ? UINT16_MAX - 1 : UINT16_MAX);
}

// A sandbox announces each of its `public_prefixes` as a claim, whether or not it has a route to it, so that
// other sites give it to no stranger. Only borders ask for this target, which is made of the dummy address of
// RFC 7600 and so is nobody's: target:192.0.0.8:1.
inline constexpr ExtendedCommunity kClaimTarget{0x0102'c0000008'0001};

// Apart from public_rd(), so that a claim never replaces or hides a route.
inline RouteDistinguisher claim_rd(const Identity& identity) {
  const Ipv4Address address = identity.address.value_or(Ipv4Address{});
  const RouteDistinguisher usual = rd_by_address(address, UINT16_MAX - 2);
  return identity.rd == usual ? rd_by_address(address, UINT16_MAX - 3) : usual;
}

// A sandbox takes packets only from PEs whose routes it imports. So one that has Internet traffic to send,
// but may have no route to draw any, announces this: the dummy address of RFC 7600, to which nobody sends.
inline Prefix presence_prefix() { return {IpAddress::from(Ipv4Address{0xc0000008}), 32}; }

// Of an address or a prefix.
bool is_public(const Customer& customer, const auto& inner) {
  return std::ranges::any_of(customer.public_prefixes,
                             [&](const Prefix& own) { return own.contains(inner); });
}

// Private, shared, loopback and link-local addresses (RFC 6890). Those for documentation are left to labs.
std::span<const Prefix> private_space();

// The target that the customer imports on account of its `internet`, if any. With `full` it imports
// `defaults` too.
std::optional<ExtendedCommunity> internet_import_target(const Site& site, const Customer& customer);
inline std::optional<ExtendedCommunity> internet_import_target(const Router& router) {
  return internet_import_target(router.site, router.customer);
}

// Those of its VPN, and those of its Internet access.
std::vector<ExtendedCommunity> imported_targets(const Site& site, const Customer& customer);
std::vector<ExtendedCommunity> exported_targets(const Site& site, const Customer& customer);
inline std::vector<ExtendedCommunity> imported_targets(const Router& router) {
  return imported_targets(router.site, router.customer);
}

}  // namespace perch::config
