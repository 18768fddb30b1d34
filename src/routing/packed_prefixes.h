#pragma once

// Prefixes of one family in the form that BGP sends (RFC 4271, 4.3): a length, then the octets that it needs.
// A change is packed once, when it is logged. Sending it to each of thirty peers is then one copy.

#include "base/address.h"
#include "base/cost.h"
#include "base/reader.h"
#include "base/writer.h"

namespace perch::routing {

inline constexpr size_t kMostPackedBytes = 17;

constexpr size_t leading_bytes(uint8_t prefix_length) { return (prefix_length + 7) / 8; }

// To add it to a trie or take it out, which may make or free a node for each of its octets.
inline Cost trie_cost(const Prefix& prefix) {
  return (prefix.family() == Family::ipv4 ? 50 : 100) * (1 + leading_bytes(prefix.length));
}

void pack(auto& out, const Prefix& prefix) {
  const MutableBytes room = out.extend(1 + leading_bytes(prefix.length));
  room[0] = prefix.length;
  for (size_t i = 1; i < room.size(); ++i) room[i] = prefix.address.octets[i - 1];
}

inline Buffer packed(std::span<const Prefix> prefixes) {
  Buffer bytes;
  Appender out(bytes);
  for (const Prefix& prefix : prefixes) pack(out, prefix);
  return bytes;
}

// Only for bytes that we packed.
void for_each_packed(Family family, Bytes prefixes, auto&& action) {
  for (Reader in(prefixes); !in.empty();) {
    const uint8_t length = in.u8();
    action(Prefix{IpAddress::from(family, in.take(leading_bytes(length))), length});
  }
}

}  // namespace perch::routing
