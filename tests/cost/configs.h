#pragma once

// Configs that are as costly as the controllers accept, in one way or in several.

#include "config/site.h"
#include "dice.h"

namespace perch::cost_fuzz {

inline constexpr config::Asn kSiteAsn = 64500;
inline constexpr config::ExtendedCommunity kTarget{0x0002fbf400000001};

struct Topology {
  size_t neighbours;
  size_t circuits;
  size_t addresses;  // pairs of them, on each circuit
  size_t switches;
  bool signs;
};

void lay_out(const Topology& topology, config::Customer& customer);

// With no circuits, and no policy but one that accepts all.
config::Router bare_router();

// Its circuits and neighbours, with no policy but one that accepts all.
config::Router draw_router(Dice& dice);
// Replaces its policies, prefix lists, static routes and ACLs.
void draw_filters(Dice& dice, config::Customer& customer);

// An address on the circuit: 1 is ours.
IpAddress address_on(size_t circuit, uint32_t host, Family family);

// The `index`th of a set of prefixes. Sets of one shape overlap, so lists match routes and paths compete.
enum class Shape : uint8_t { dense, scattered, short_ipv4, sparse_ipv6, clustered_ipv6 };
Prefix prefix_of(Shape shape, uint32_t index);
Shape draw_shape(Dice& dice);

}  // namespace perch::cost_fuzz
