#pragma once

// The customer model. Fields are named as their keys in YAML and JSON, and hold the defaults.

#include "config/backbone_filter.h"
#include "config/circuit.h"
#include "config/policy.h"

namespace perch::config {

struct MaxPrefix {
  uint32_t limit = 0;  // prefixes received, all families together
  uint8_t warn_percent = 80;
  bool tear_down = true;  // otherwise only warn
  uint32_t retry_s = 60;  // zero stays down until the neighbour's config changes

  bool operator==(const MaxPrefix&) const = default;
};

struct Bfd {
  uint32_t interval_ms = 300;
  uint8_t multiplier = 3;

  bool operator==(const Bfd&) const = default;
};

// An eBGP session to a customer router, on the circuit whose subnet holds its address.
struct Neighbour {
  IpAddress address;
  Asn asn = 0;
  std::vector<Family> families;  // empty is the family of `address`
  uint16_t hold_s = 90;
  std::string import_policy;  // by name; with none, no routes (RFC 8212)
  std::string export_policy;
  bool default_originate = false;  // a default route in each family, whatever the export policy says
  bool passive = false;
  bool shutdown = false;
  bool graceful_restart = true;    // RFC 4724, 8538 and 9494, in both roles
  bool graceful_shutdown = false;  // RFC 8326: tag what we send and least prefer what we receive
  bool blackhole = false;          // RFC 7999: discard packets to routes that carry BLACKHOLE
  bool as_override = false;
  std::optional<ExtendedCommunity> site_of_origin;
  uint8_t allowas_in = 0;
  std::optional<Asn> local_as;
  bool remove_private_as = false;
  std::optional<MaxPrefix> max_prefix;
  std::string md5_password;   // RFC 2385
  bool ttl_security = false;  // RFC 5082
  uint32_t send_hold_s = 0;   // RFC 9687; zero is the longer of 8 minutes and twice the hold time
  std::optional<Bfd> bfd;

  bool operator==(const Neighbour&) const = default;
};

struct StaticRoute {
  Prefix prefix;
  std::vector<IpAddress> via;  // on the customer's circuits; with none, packets are discarded

  bool operator==(const StaticRoute&) const = default;
};

// The sandbox as the backbone knows it. The controller fills in what is left out; then it never changes.
struct Identity {
  std::optional<Ipv4Address> address;  // on the core subnet; also the router ID
  std::optional<MacAddress> mac;       // on every circuit
  std::optional<RouteDistinguisher> rd;
  std::optional<Label> label;

  bool operator==(const Identity&) const = default;
};

// Consent to other customers of the site using a route target that this one uses.
struct SharedTarget {
  ExtendedCommunity target{};
  std::vector<std::string> with;  // names; one that ends in * stands for all that begin so

  bool operator==(const SharedTarget&) const = default;
};

struct Vpn {
  std::vector<ExtendedCommunity> import_targets;  // with neither list, the controller gives it a target of
  std::vector<ExtendedCommunity> export_targets;  // its own
  std::string import_policy;                      // by name; with none, all routes
  std::string export_policy;
  uint16_t hold_s = 0;  // toward the reflectors; zero is the site's
  std::vector<SharedTarget> shared_targets;
  BackboneFilter backbone_filter;

  bool operator==(const Vpn&) const = default;
};

struct Limits {
  uint32_t routes = 4'000'000;  // paths received from all peers
  uint32_t memory_mb = 512;
  uint8_t cpu_percent = 50;  // of a core, for BGP, while other customers are waiting for it
  uint32_t control_pps = 50'000;
  uint32_t data_pps = 0;  // zero is a fair share of whatever is scarce

  bool operator==(const Limits&) const = default;
};

struct Customer {
  std::string name;
  Identity identity;
  Vpn vpn;
  std::vector<Circuit> circuits;
  std::vector<Neighbour> neighbours;
  std::vector<StaticRoute> static_routes;
  bool advertise_connected = false;  // offer the circuits' subnets to the export policies
  uint8_t max_paths = 1;             // equal-cost next hops for a prefix
  std::vector<PrefixList> prefix_lists;
  std::vector<Policy> policies;
  std::vector<Acl> acls;
  Limits limits;

  // Hints for placement, which mean nothing to the sandbox.
  uint32_t expected_routes = 0;
  std::string preferred_host;  // where to start it, and to keep it unless that host is drained or lost

  bool operator==(const Customer&) const = default;
};

}  // namespace perch::config
