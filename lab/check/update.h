#pragma once

// The parts of an UPDATE, as the lab's speakers send them and as its checks take them.

#include "lab/model/attributes.h"
#include "lab/model/prefix_space.h"

namespace perch::lab {

struct Destination {
  ShortPrefix prefix;
  uint32_t label = 0;  // these two in the VPN families only
  uint64_t distinguisher = 0;
};

// RFC 4456. A reflector adds it to what it passes on.
struct Reflection {
  Ipv4Address originator;
  Ipv4Address cluster;
  Ipv4Address earlier_cluster;  // of a route that two have passed on

  bool operator==(const Reflection&) const = default;
};

struct Path {
  Attributes attributes;
  IpAddress next_hop;
  boost::container::small_vector<uint64_t, 2> targets;
  bool foreign = false;          // it has something that no route of the lab's could have acquired
  Reflection reflection;         // as it was received
  bool has_inner_marks = false;  // extended communities that mean something only in the provider's AS
  boost::container::small_vector<std::array<uint32_t, 3>, 1> large_communities;
};

}  // namespace perch::lab
