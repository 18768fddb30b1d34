#pragma once

// What every path attribute has in common (RFC 4271, 4.3).

#include "base/ids.h"
#include "base/reader.h"
#include "base/writer.h"
#include "config/identifiers.h"

namespace perch::bgp {

enum class AttributeType : uint8_t {
  origin = 1,
  as_path = 2,
  next_hop = 3,
  med = 4,
  local_pref = 5,
  atomic_aggregate = 6,
  aggregator = 7,
  communities = 8,
  originator_id = 9,
  cluster_list = 10,
  mp_reach = 14,
  mp_unreach = 15,
  extended_communities = 16,
  as4_path = 17,
  as4_aggregator = 18,
  pmsi_tunnel = 22,
  tunnel_encapsulation = 23,
  ipv6_extended_communities = 25,
  large_communities = 32,
  only_to_customer = 35,
  prefix_sid = 40,
  attribute_set = 128,
};

inline constexpr uint8_t kOptional = 0x80;
inline constexpr uint8_t kTransitive = 0x40;
inline constexpr uint8_t kPartial = 0x20;
inline constexpr uint8_t kExtendedLength = 0x10;

// The Optional and Transitive bits that an attribute must have; zero for one that Perch does not read.
constexpr uint8_t category_of(AttributeType type) {
  using enum AttributeType;
  switch (type) {
    case origin:
    case as_path:
    case next_hop:
    case local_pref:
    case atomic_aggregate:
      return kTransitive;
    case med:
    case originator_id:
    case cluster_list:
    case mp_reach:
    case mp_unreach:
      return kOptional;
    case aggregator:
    case communities:
    case extended_communities:
    case as4_path:
    case as4_aggregator:
    case large_communities:
      return kOptional | kTransitive;
    default:
      return 0;
  }
}

struct Attribute {
  uint8_t flags = 0;
  AttributeType type{};
  Bytes value;
};

inline Attribute read_attribute(Reader& in) {
  const uint8_t flags = in.u8();
  const AttributeType type{in.u8()};
  return {flags, type, in.take((flags & kExtendedLength) != 0 ? in.u16() : in.u8())};
}

// The value of the first attribute of that type; empty if there is none.
inline Bytes find_attribute(Bytes attributes, AttributeType type) {
  for (Reader in(attributes); !in.empty();) {
    const Attribute attribute = read_attribute(in);
    if (attribute.type == type) return attribute.value;
  }
  return {};
}

// The path attributes of an UPDATE.
inline Bytes attributes_of(Bytes body) {
  Reader in(body);
  in.skip(in.u16());
  return in.take(in.u16());
}

// Appends the header, and returns room for the value.
inline Writer add_attribute(Buffer& out, uint8_t flags, AttributeType type, size_t length) {
  const bool extended = length > 0xff;
  Writer writer(Appender(out).extend((extended ? 4 : 3) + length));
  writer.u8(extended ? flags | kExtendedLength : flags & ~kExtendedLength);
  writer.u8(raw(type));
  if (extended) writer.u8(static_cast<uint8_t>(length >> 8));
  writer.u8(static_cast<uint8_t>(length));
  return writer;
}

inline Writer add_attribute(Buffer& out, AttributeType type, size_t length) {
  return add_attribute(out, category_of(type), type, length);
}

constexpr bool is_route_target(config::ExtendedCommunity community) {
  return config::is_route_target(config::type_of(community));
}

constexpr bool is_transitive(config::ExtendedCommunity community) { return (raw(community) >> 62 & 1) == 0; }

}  // namespace perch::bgp
