#pragma once

// What a sandbox publishes to its gates: all that forwarding needs and that the config does not say.
// It is plain data, for base/archive.h. The gate trusts none of it; see Vrf::apply().

#include <optional>
#include <vector>

#include "base/address.h"
#include "base/ids.h"
#include "base/time.h"
#include "config/identifiers.h"

namespace perch::fib {

struct NextHop {
  enum class Kind : uint8_t {
    discard,
    connected,  // the destination itself is on `circuit`
    neighbour,  // `address` is a router on `circuit`
    backbone,   // `address` is another PE, as IPv4, that expects `label`
  };

  Kind kind = Kind::discard;
  IpAddress address;
  Vni circuit{};
  config::Label label{};
  bool is_internet = false;  // the PE is an Internet gateway, and takes packets only from public prefixes
  bool is_backup = false;    // only the last of several can be; it takes the flows whose ASBR has failed

  auto operator<=>(const NextHop&) const = default;
};

// The publisher numbers its groups as it likes. Each whole table and each overlay starts with none defined.
enum class GroupId : uint32_t {};
inline constexpr GroupId kNoGroup{};

inline constexpr size_t kMaxNextHops = 64;

// How a route stands against those that BGP may yet bring for its prefix.
enum class Precedence : uint8_t {
  bgp,        // it is one of them
  above_bgp,  // a connected or a static route
  floating,   // a static route that gives way
};

// Defines a next-hop group. Defining it again redirects all of its routes.
struct Group {
  GroupId id{};
  std::vector<NextHop> next_hops;  // of equal cost, in the order that the flow's hash indexes; at least one

  // The rest matters only if `next_hops` lead to the backbone, for a packet that has come from there. It is
  // as in routing::Table::lookup_from_backbone(): the packet takes `next_hops` if this is its longest match,
  // and `allows_transit`, Update::allows_transit and its sender's Pe::has_routes all hold. Otherwise it takes
  // `own_next_hops`, or if there are none, the longest shorter match that has a path of the customer's own.
  std::vector<NextHop> own_next_hops;
  bool allows_transit = false;

  Precedence precedence = Precedence::bgp;

  auto operator<=>(const Group&) const = default;
};

struct Route {
  Prefix prefix;
  GroupId group{};  // kNoGroup withdraws it

  bool operator==(const Route&) const = default;
};

// An entry of ARP or neighbour discovery, on a customer's circuit or on the core.
struct Neighbour {
  enum class State : uint8_t {
    unresolved,  // removes the entry
    silent,      // its MAC is still used, but as a gateway it is the last resort
    reachable,
  };

  Vni circuit{};
  IpAddress address;
  State state = State::unresolved;
  MacAddress mac;
  Ipv4Address via;       // the switch that it was heard on
  bool is_dead = false;  // so no route uses it; the gate keeps that for a replacement, resolved or not
  bool is_lost = false;  // as an ASBR: it may answer, but the borders have no session with it

  bool operator==(const Neighbour&) const = default;
};

// A PE that the customer's routes allow to send into its VPN. Reflectors and `tunnel_sources` are in the
// config.
struct Pe {
  Ipv4Address address;
  Duration known_for{};     // from when the gate applies this; max() is for good, and zero removes the entry
  bool has_routes = false;  // so its packets may go on to a third PE
  bool is_leaving =
      false;  // as an Internet gateway: its packets follow the default route, if that leads to one
  std::optional<Family> leaving_family{};  // the same, for the packets of one family

  bool operator==(const Pe&) const = default;
};

// The next hops by which a restarted sandbox may yet be sent routes. Its gate knows more about those than it
// does, and so keeps the last routes that use them; see table_overlay.cc.
struct Awaited {
  std::vector<Vni> circuits;  // in order; a router there has yet to send its table
  bool backbone = false;
  bool discards = false;  // one of those routers may ask for blackholes
  // The exceptions on `circuits`: next hops that are dead, or whose own router has sent its table.
  std::vector<NextHop> settled;

  bool operator==(const Awaited&) const = default;
};

// Applied in the order of the fields, but `awaited` first. The order of routes is free, but sorted ones are
// applied fastest.
struct Update {
  // Of all lists together, with a group counted once for each next hop. A gate forwards nothing in user space
  // while it applies an update, so this bounds that pause to about a millisecond.
  static constexpr size_t kMaxEntries = 4096;

  std::vector<Neighbour> neighbours;
  std::vector<Pe> pes;
  std::vector<Group> groups;
  std::vector<Route> routes;
  std::vector<GroupId> released_groups;  // frees their ids; a group itself lasts as long as a route has it
  std::optional<bool> allows_transit;  // false in a new table, and while routes are revised for a new config
  std::optional<Awaited> awaited;      // nothing is, when an overlay begins

  bool operator==(const Update&) const = default;
};

// The route that a gate's table has for an address.
struct Lookup {
  IpAddress address;
  Ipv4Address sender;  // the PE that the packet has come from, if any
  std::optional<Prefix> prefix;
  std::vector<NextHop> next_hops;
  bool is_last_route = false;
  bool knows_sender = false;
};

// Where the reading of a gate's table goes on.
struct Bookmark {
  enum class Part : uint8_t { neighbours, pes, ipv4, ipv6, end };

  Part part = Part::neighbours;
  Vni circuit{};  // of the last neighbour that was read
  Prefix key;     // its address; in the other parts, the next PE or route

  bool operator==(const Bookmark&) const = default;
};

}  // namespace perch::fib
