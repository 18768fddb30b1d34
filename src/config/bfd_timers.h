#pragma once

#include "base/time.h"
#include "config/site.h"

namespace perch::config {

// For how long the sandbox can fall silent before the neighbour's BFD declares it down. The silence may begin
// just before a packet is due, which uses up one interval (RFC 5880, 6.8.4), or with a multiplier of 1 nine
// tenths of one (6.8.7).
inline Duration bfd_silence(const Bfd& bfd) {
  const Duration interval = bfd.interval_ms * 1ms;
  return bfd.multiplier > 1 ? (bfd.multiplier - 1) * interval : interval / 10;
}

// One session serves all who watch an address (RFC 5882, 4.4). How soon we miss the router depends only on
// the interval, and how soon it misses us on the multiplier too. The result allows no less silence than the
// stricter.
inline std::optional<Bfd> faster_of(const std::optional<Bfd>& a, const std::optional<Bfd>& b) {
  if (!a || !b) return a ? a : b;
  const uint32_t detection_ms =
      std::min<uint32_t>(a->interval_ms * a->multiplier, b->interval_ms * b->multiplier);
  Bfd both = a->interval_ms <= b->interval_ms ? *a : *b;
  if (both.interval_ms != 0)
    both.multiplier = static_cast<uint8_t>((detection_ms + both.interval_ms - 1) / both.interval_ms);
  return both;
}

// The least among the customer's neighbours and static routes.
inline Duration bfd_silence(const Customer& customer) {
  Duration least = Duration::max();
  for (const Neighbour& neighbour : customer.neighbours) {
    if (neighbour.bfd && !neighbour.shutdown) least = std::min(least, bfd_silence(*neighbour.bfd));
  }
  for (const StaticRoute& route : customer.static_routes) {
    if (route.bfd) least = std::min(least, bfd_silence(*route.bfd));
  }
  return least;
}

// The same, or for a border the least among its peers.
inline Duration bfd_silence(const Router& router) {
  Duration least = bfd_silence(router.customer);
  const std::optional<BorderId> border = router.border();
  if (!border || !router.site.borders) return least;
  for (const BorderPeer& peer : router.site.borders->peers) {
    if (peer.bfd && !peer.shutdown && peer.is_peer_of(*border))
      least = std::min(least, bfd_silence(*peer.bfd));
  }
  return least;
}

}  // namespace perch::config
