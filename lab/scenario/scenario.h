#pragma once

// A scenario file as plain data; docs/lab.md describes the keys. Fields are named as their keys and hold the
// defaults. Counts are per site.

#include <optional>
#include <string>
#include <vector>

#include "lab/scenario/step.h"

namespace perch::lab {

enum class IoPort : uint8_t { udp, xdp };

// With whom the sandboxes peer: the lab's reflectors, or their site's borders. With `asbrs`, those reflectors
// are the ASBRs of an MPLS core. With `joined`, the sites' borders peer with each other too.
enum class Backbone : uint8_t { direct, borders, asbrs, joined };

// For a word that has been checked.
inline Backbone backbone_named(std::string_view word) {
  if (word == "joined") return Backbone::joined;
  return word == "direct" ? Backbone::direct : word == "asbrs" ? Backbone::asbrs : Backbone::borders;
}

struct FleetSpec {
  uint32_t sites = 1;
  uint32_t controllers = 3;
  uint32_t io_nodes = 2;
  uint32_t hosts = 4;
  uint32_t host_memory_mb = 4096;
  uint32_t racks = 0;  // zero puts each node in its own
  uint32_t cores_per_node = 1;
  uint32_t io_cores = 1;  // and receive queues
  IoPort port = IoPort::udp;
  std::string forwarding;  // "gate" or "host", for the sites' config; empty leaves it to Perch
  Backbone backbone = Backbone::direct;
  uint32_t border_pairs = 1;
  uint32_t foreign_rds = 0;  // of VPNs that the borders are sent, and nobody imports
};

inline constexpr uint32_t kMaxBorderPairs = 16;
inline constexpr uint32_t kReflectors = 2;         // in each site
inline constexpr uint32_t kBorders = kReflectors;  // in a pair; each peers with the reflector of its number

// What the lab's plan of loopback addresses has room for.
inline constexpr uint32_t kMaxSites = 31;
inline constexpr uint32_t kMaxNodesOfRole = 250;

uint32_t count_of(const FleetSpec& fleet, Role role);  // in each site
uint32_t rack_count(const FleetSpec& fleet);
uint32_t rack_of(const FleetSpec& fleet, NodeName node);  // of a controller, an I/O node or a host

// Site by site: controllers, I/O nodes, hosts.
std::vector<NodeName> daemons_of(const FleetSpec& fleet);

// What a selector stands for if that is the same at all times: for `others`, every node. A site that is cut
// off has its customers and reflectors with it; one that is switched off does not.
std::optional<std::vector<NodeName>> fixed_nodes(const FleetSpec& fleet, const Selector& selector,
                                                 bool in_partition);

// A bounded Pareto of shape `skew`. A plain number has min == max.
struct Spread {
  uint32_t min = 0;
  uint32_t max = 0;
  double skew = 1;
};

// Members are named <name>-0, <name>-1, ... in each site.
struct Group {
  std::string name;  // the key is `group`
  uint32_t count = 1;
  Spread routes{50, 50};
  Spread sessions{4, 4};               // in all, the two to the reflectors included; at least 3
  std::optional<uint32_t> full_feeds;  // by default all routers up to 5,000 routes, else 2
  double from_backbone = 0.2;
  bool internet = false;  // those routes are the site's one Internet table
  double ipv6 = 0;
  double graceful_restart = 1;
  double slow_readers = 0;
  double weight = 1;
  uint32_t policy_terms = 4;
  double md5 = 0;
  double bfd = 0;
  uint32_t bfd_ms = 300;
  uint16_t hold_s = 9;     // the parser has filled in bgp.hold_s where the file gives none
  uint32_t tags = 0;       // on each circuit; tagged circuits share their VNIs
  uint32_t rate_kbps = 0;  // of each circuit, both ways, with a priority class of a tenth
  uint32_t span_sites = 1;
  bool one_vpn = false;            // each member has a route to every other in its site
  std::vector<NodeName> start_on;  // hosts, in turn; their site is ignored

  // The most members that steps add: `provision` numbers them on from `count` and never reuses a number.
  uint32_t provisioned = 0;
};

enum class LoadFraming : uint8_t { bundled, plain };

struct Load {
  uint64_t pps = 0;
  std::optional<uint32_t> size_bytes;  // the key is `sizes`; nothing is IMIX
  LoadFraming framing = LoadFraming::bundled;
  double customer_skew = 0;
  double prefix_skew = 0;
  double churn_per_s = 0;
  double config_changes_per_s = 0;
  Duration ramp{};  // over which the packets rise from none to `pps`

  // The time in which `pps` would offer as many packets as are offered from time 0 to `until`.
  [[nodiscard]] double full_seconds(Duration until) const {
    const double rising = to_seconds(std::min(until, ramp));
    return to_seconds(until) - rising + (rising > 0 ? rising * rising / 2 / to_seconds(ramp) : 0);
  }
};

// For a run that must spare its machines.
struct LabSpec {
  Duration linger{};                    // `linger_us`, of the nodes and the lab; zero leaves each its default
  Duration probe_interval = 3ms;        // `probe_ms`
  uint32_t sites_at_once = UINT16_MAX;  // that start, or are patched
  bool reflector_like_gobgp = false;    // reflector 1; it has no key, and only the simulator sets it
  Duration longest_hold{};              // of a packet, where handovers are made slow; it has no key either
  bool asbrs_have_bfd = true;           // nor has this
};

// A limit on a report key such as "groups.quiet.packets_lost".
struct Expectation {
  std::string key;
  double limit = 0;
  bool at_least = false;
};

// What differs with `backbone: borders`. A Plan applies it.
struct WithBorders {
  uint32_t host_memory_mb = 0;            // in place of the fleet's, unless zero
  std::vector<Expectation> expectations;  // besides the others
};

struct Scenario {
  std::string name;
  uint64_t seed = 1;
  FleetSpec fleet;
  std::vector<Group> groups;  // the key is `customers`
  uint16_t hold_s = 9;        // bgp.hold_s
  Load load;
  LabSpec lab;
  std::vector<Step> steps;  // in the order of the file, which numbers them
  Duration run{};
  std::vector<Expectation> expectations;
  WithBorders with_borders;
};

}  // namespace perch::lab
