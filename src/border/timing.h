#pragma once

// How a border shares out the 120 s for which the backbone may hold a dead route. They must cover a sandbox
// that is lost for good, and then its border too, just before that would have withdrawn the routes.
//
//   a client's last message          its routes are withdrawn
//   |------------ patience ----------|
//                                    |---- offer ----| the peer outside drops a silent border's routes
//
// Neither time can be short, so the two borders differ: A outlasts a slow replacement of a sandbox, and B a
// blackout. See journal/borders-and-the-120-seconds.md.

#include "base/retention.h"
#include "bgp/membership.h"
#include "config/borders.h"

namespace perch::border {

using retention::kDeliveryTime;
using retention::kEndOfRibAfter;
using retention::kShortOffer;
using retention::kWholeOffer;

// The hold time and the restart time together, toward peers outside the site.
constexpr std::chrono::seconds offer_of(config::BorderId id) { return id == config::BorderId::a ? 40s : 85s; }
constexpr Duration patience_of(config::BorderId id) { return kWholeOffer - offer_of(id); }
// Toward its other clients, to which no offer is added. The borders must agree on it, as a sandbox lets one
// stand in for the other.
inline constexpr Duration kPatienceInside = patience_of(config::BorderId::a);

inline constexpr std::chrono::seconds kLongestHold = bgp::kBordersLongestHold;

// Clients keep the promise by their own timers and probes (bgp/peer.cc), whatever they are offered. A border
// remembers for as long what a lost client imports, so that its return asks nothing of the backbone.
inline constexpr std::chrono::seconds kOfferToClients = retention::kPromise;

// By then a client that lives has connected again, and the sibling has lost one that is dead.
inline constexpr Duration kClientsReturnWithin = 5s;

// Another vendor's router may leave out End-of-RIB for RT constraint (RFC 4684, 6), and one that restarts
// names no target before it has our End-of-RIB. So that waits for no longer than this pause.
inline constexpr Duration kMembershipsWithin = 5s;

static_assert(patience_of(config::BorderId::b) > kLongestHold &&
              offer_of(config::BorderId::a) > kLongestHold);

}  // namespace perch::border
