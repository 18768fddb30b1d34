#pragma once

// A VPN route's attributes as a border handles them: still encoded, so that it passes on what it does not
// know.

#include <absl/container/inlined_vector.h>

#include "bgp/attribute.h"
#include "routing/attributes.h"

namespace perch::border {

using Target = config::ExtendedCommunity;
using Targets = absl::InlinedVector<Target, 2>;  // in order

// Stands for all targets, as the default route of RFC 4684, 4 does.
inline constexpr Target kEveryTarget{};

struct Path {
  Ipv4Address next_hop;
  config::Label label{};
  Buffer attributes;  // ready to send, in order of type, without the multiprotocol ones

  bool operator==(const Path&) const = default;
};

// Calls `visit(attribute, encoded)` for each.
void for_each_attribute(Bytes attributes, auto&& visit) {
  for (Reader in(attributes); !in.empty();) {
    const Bytes start = in.rest();
    const bgp::Attribute attribute = bgp::read_attribute(in);
    if (in.ok()) visit(attribute, start.first(start.size() - in.remaining()));
  }
}

// As bgp::add_attribute(), in room that was sized beforehand.
constexpr size_t attribute_bytes(size_t length) { return (length > 0xff ? 4 : 3) + length; }
inline void write_attribute_header(Writer& out, uint8_t flags, bgp::AttributeType type, size_t length) {
  out.u8(length > 0xff ? flags | bgp::kExtendedLength : flags & ~bgp::kExtendedLength);
  out.u8(raw(type));
  length > 0xff ? out.u16(static_cast<uint16_t>(length)) : out.u8(static_cast<uint8_t>(length));
}

using bgp::attributes_of;
using bgp::find_attribute;

struct Reflection {
  Ipv4Address cluster_id;
  Ipv4Address originator;                       // unless the route names one
  std::span<const Ipv4Address> known_clusters;  // in order; their routes reach us by a shorter way
};

// What to pass on of attributes that bgp::decode_update() has accepted (RFC 4456, 8). Nothing if the route
// has been through a known cluster, must not be advertised, or would no longer fit a message.
std::optional<Buffer> reflect(Bytes received, const Reflection& reflection);

// Whether a client has marked the path as for the operator's reflectors too. Leaves the plain sandbox's mark.
bool take_external_mark(Path& path);

Targets targets_of(const Path& path);
bool has_community(const Path& path, config::Community community);

// With LLGR_STALE; nothing if it must not be kept that way (RFC 9494, 4.2).
std::optional<Path> as_long_lived_stale(Path path);

// The decision process of RFC 4271, 9.1.2.2, with RFC 4456, 9 and RFC 9494, 4.4. Less is better.
std::weak_ordering compare(const Path& a, const Path& b);

}  // namespace perch::border
