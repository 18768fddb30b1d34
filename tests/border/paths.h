#pragma once

#include "border/path.h"

namespace perch::border {

inline Target target(uint32_t number) { return Target{0x0002'fbf4'0000'0000u + number}; }

struct PathShape {
  std::vector<Target> targets;
  std::vector<config::Asn> as_path{65001};
  uint32_t local_pref = 100;
  std::vector<config::Community> communities;
  uint32_t label = 16;
  std::optional<Ipv4Address> cluster;
};

inline Path path_of(const PathShape& shape) {
  using Type = bgp::AttributeType;
  Path path{Ipv4Address{0x0a000001}, config::Label{shape.label}};
  Buffer& out = path.attributes;
  bgp::add_attribute(out, Type::origin, 1).u8(0);
  Writer as_path = bgp::add_attribute(out, Type::as_path, 2 + 4 * shape.as_path.size());
  as_path.u8(2);
  as_path.u8(static_cast<uint8_t>(shape.as_path.size()));
  for (const config::Asn asn : shape.as_path) as_path.u32(asn);
  bgp::add_attribute(out, Type::local_pref, 4).u32(shape.local_pref);
  if (!shape.communities.empty()) {
    Writer value = bgp::add_attribute(out, Type::communities, 4 * shape.communities.size());
    for (const config::Community community : shape.communities) value.u32(raw(community));
  }
  if (shape.cluster) bgp::add_attribute(out, Type::cluster_list, 4).u32(shape.cluster->value);
  Writer value = bgp::add_attribute(out, Type::extended_communities, 8 * shape.targets.size());
  for (const Target each : shape.targets) value.u64(raw(each));
  return path;
}

}  // namespace perch::border
