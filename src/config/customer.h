#pragma once

// The customer model. Fields are named as their keys in YAML and JSON, and hold the defaults.

#include "base/format.h"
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

// Written as the template's name.
struct TemplateUse {
  std::string name;
  std::vector<std::string> own_keys;  // those that the neighbour gives itself, sorted

  bool operator==(const TemplateUse&) const = default;
};

// What becomes of a route's validity (RFC 6811). With `mark`, only the import policy acts on it.
enum class OriginValidation : uint8_t { off, mark, reject_invalid };

// An eBGP session to a customer router, on the circuit whose subnet holds its address.
struct Neighbour {
  IpAddress address;
  Asn asn = 0;
  std::vector<Family> families;  // empty is the family of `address`
  uint16_t hold_s = 90;
  std::string import_policy;  // by name; with none, no routes (RFC 8212)
  std::string export_policy;
  // Sends a default route in each family, whatever the export policy says, so that the router needs no table.
  // Off, as it draws all the router's traffic here. Turn it on if Perch is that router's way out. Not
  // measured; no journal entry.
  bool default_originate = false;
  // Only accepts connections, which spares a router our attempts. Off, as two passive ends never meet. Turn
  // it on for a router that must be the one to connect. Not measured; no journal entry.
  bool passive = false;
  // Keeps the session down and its config in place. Off, as a neighbour is there to peer. Turn it on for as
  // long as a router must be kept out. Not measured; no journal entry.
  bool shutdown = false;
  bool graceful_restart = true;  // RFC 4724, 8538 and 9494, in both roles
  // RFC 8326: tags what we send and least prefers what we receive, so that traffic leaves before the session
  // ends. Off, as it makes this the worst path. Turn it on ahead of work on the circuit; a drain does not
  // need it. Not measured; no journal entry.
  bool graceful_shutdown = false;
  // RFC 7999: discards packets to routes that carry BLACKHOLE, which keeps an attack off the circuit. Off, as
  // the RFC wants both sides to agree first. Turn it on for a customer that has. Not measured; no journal
  // entry.
  bool blackhole = false;
  // Puts our AS in place of the neighbour's, so that sites with one AS number take each other's routes. Off,
  // as it defeats their check for loops. Turn it on for such sites, with `site_of_origin` if one has two
  // circuits. Not measured; journal/lab-model.md has a case.
  bool as_override = false;
  // Keeps a site's routes from being sent back to it. Off, as only the operator knows which routers are one
  // site. Set it on each neighbour of a site that has several. Not measured; no journal entry.
  std::optional<ExtendedCommunity> site_of_origin;
  // Takes paths that hold our AS this often. Off, as such a path is normally a loop. Raise it for a hub that
  // passes routes back to us. Not measured; journal/real-daemons.md has what reflectors need for it.
  uint8_t allowas_in = 0;
  // Shows the router another AS than the site's, so that its config can stay. Off, as most expect the site's.
  // Set it for a customer that was taken over from another AS. Not measured; no journal entry.
  std::optional<Asn> local_as;
  // Removes private AS numbers from the paths that we send. Off, as sites with such numbers need them to see
  // loops. Turn it on toward a router that passes routes to the Internet. Not measured; no journal entry.
  bool remove_private_as = false;
  // Stops one router's leak before it reaches the customer's `limits.routes`. Off, as no number suits every
  // router, and too low a one ends a good session. Set it once you know how many to expect. Not measured;
  // journal/bugs/limit-blames-wrong-session.md has how the limits meet.
  std::optional<MaxPrefix> max_prefix;
  // RFC 2385: keeps forged segments out of the session. Off, as the router needs the same password, and it is
  // nine tenths of TCP's cost when on. Set it if others can send on the circuit. The gain was not measured;
  // journal/tcp-in-the-sandbox.md has the cost.
  std::string md5_password;
  // RFC 5082: refuses segments from beyond the circuit. Off, as a router that does not send TTL 255 gets no
  // session. Turn it on at both ends together. Not measured; journal/real-daemons.md has what it does to
  // FRR's BFD.
  bool ttl_security = false;
  uint32_t send_hold_s = 0;  // RFC 9687; zero is the longer of 8 minutes and twice the hold time
  // Finds a dead router in 0.9 s at the default timers, and not in the 90 s of `hold_s`; that is arithmetic,
  // not a measurement. Off, as the router must run it too, and it leaves a move or a failover less time. Turn
  // it on if the customer has another path to go to. See journal/bugs/uplink-resets-unwarned-bfd.md before
  // you choose faster timers.
  std::optional<Bfd> bfd;
  std::string shutdown_message;  // told to the router as `shutdown` ends its session (RFC 9003)
  std::string description;
  TemplateUse from_template;  // the key is `template`; see shared.h
  std::string circuit;        // by name; needed if several circuits have the link-local subnet of `address`
  // The most hops to a router that static routes lead to. Off (zero), as only a router on the circuit is
  // known to be the customer's. Set it to peer with a loopback, or through a firewall. See
  // journal/multihop-ebgp.md.
  uint8_t multihop = 0;
  std::optional<IpAddress> local_address;  // ours, for `multihop`; needed if we have several in the family
  // Left out, these two follow from the customer's `internet`; see config/edge_checks.h.
  std::optional<bool> enforce_first_as;
  std::optional<OriginValidation> origin_validation;

  [[nodiscard]] Format since(const void* field) const {
    if (holds_chain(*this, field)) return kPolicyFormat;
    return field >= &shutdown_message ? kTenantFormat : Format{};
  }
  bool operator==(const Neighbour&) const = default;
};

// Administrative distances. For one prefix the lowest wins, and a static route wins a tie.
inline constexpr uint8_t kStaticDistance = 1;
inline constexpr uint8_t kEbgpDistance = 20;
inline constexpr uint8_t kAggregateDistance = 130;
inline constexpr uint8_t kIbgpDistance = 200;

struct StaticRoute {
  Prefix prefix;
  std::vector<IpAddress> via;       // on the customer's circuits; with none, packets are discarded
  std::optional<uint8_t> distance;  // kStaticDistance if it is left out
  std::string circuit;              // as for a Neighbour
  // Finds a dead next hop in 0.9 s at the default timers, where ARP takes up to 17 s. Off, as the route is
  // not used unless the router runs BFD too. Turn it on if there is another path. See
  // journal/floating-statics.md.
  std::optional<Bfd> bfd;
  Communities communities;

  [[nodiscard]] Format since(const void* field) const {
    if (field >= &communities) return kPolicyFormat;
    return field >= &distance ? kTenantFormat : Format{};
  }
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

// The other tenants, in any site, with which a customer exchanges routes by one of its route targets.
struct SharedTarget {
  ExtendedCommunity target{};
  std::vector<std::string> with;  // tenants; one that ends in * stands for all that begin so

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
  // Targets by which it exchanges routes with every customer that lists them here too, of whatever tenant.
  // Left out of a document, the stored list stays. See journal/tenant-marks.md.
  std::optional<std::vector<ExtendedCommunity>> extranet_targets;
  // Lets PEs at these addresses send into the VPN though the customer imports no route of theirs. Empty, as
  // it lets in whoever can send from them. Set it for a one-way VPN, or for a PE whose tunnels do not start
  // at its next hop. See journal/known-pes.md.
  std::vector<Prefix> tunnel_sources;
  // Has the borders send its routes to the operator's reflectors too. Off, as those hold far fewer routes
  // than a fleet has. Turn it on if the VPN has offices on other PEs. See journal/borders-in-a-site.md.
  bool external = false;

  [[nodiscard]] Format since(const void* field) const {
    if (holds_chain(*this, field)) return kPolicyFormat;
    return field == &extranet_targets || field == &tunnel_sources || field == &external ? kTenantFormat
                                                                                        : Format{};
  }
  bool operator==(const Vpn&) const = default;
};

struct Limits {
  uint32_t routes = 4'000'000;  // paths received from all peers
  uint32_t memory_mb = 512;
  uint8_t cpu_percent = 50;  // of a core, for BGP, while other customers are waiting for it
  uint32_t control_pps = 50'000;
  // Caps the packets that are forwarded. Off, as zero is a fair share of whatever is scarce. Set it for a
  // customer whose flood holds up a drain. Not measured; see journal/bugs/overloaded-io-nodes.md.
  uint32_t data_pps = 0;

  bool operator==(const Limits&) const = default;
};

// What a customer is sent of the Internet's routes. A gateway sends them, and is sent all public prefixes.
enum class Internet : uint8_t { none, default_route, full, gateway };

using PairNumber = uint8_t;  // of a site's borders, from 1

struct Customer {
  std::string name;
  Identity identity;
  Vpn vpn;
  std::vector<Circuit> circuits;
  std::vector<Neighbour> neighbours;
  std::vector<StaticRoute> static_routes;
  // Offers the circuits' subnets to the export policies, so that other sites can reach them. Off, so that no
  // route is sent unasked. Turn it on if hosts on a circuit have no router to announce them. Not measured; no
  // journal entry.
  bool advertise_connected = false;
  // Equal-cost next hops for a prefix: more than one shares its traffic between them. Off, as BGP chooses one
  // best path. Raise it for a customer with parallel circuits. Not measured; no journal entry.
  uint8_t max_paths = 1;
  std::vector<PrefixList> prefix_lists;
  std::vector<Policy> policies;
  std::vector<Acl> acls;
  Limits limits;

  // Hints for placement, which mean nothing to the sandbox.
  uint32_t expected_routes = 0;
  std::string preferred_host;  // where to start it, and to keep it unless that host is drained or lost

  std::string tenant;  // whose its routes are; empty stands for `name`

  Internet internet = Internet::none;
  std::vector<Prefix> public_prefixes;  // all that it may announce to the Internet, and send from
  std::string description;
  // Left out of a document, the stored one stays, or the controller chooses. The first is stored as none.
  std::optional<PairNumber> border_pair;
  // Each is a route that discards, for as long as the customer's own best routes include a longer one inside
  // it.
  std::vector<Prefix> aggregates;

  [[nodiscard]] const std::string& tenant_or_name() const { return tenant.empty() ? name : tenant; }
  [[nodiscard]] PairNumber pair() const { return border_pair.value_or(1); }
  [[nodiscard]] Format since(const void* field) const {
    if (field == &aggregates) return kPolicyFormat;
    if (field == &border_pair) return kPairsFormat;
    return field >= &tenant ? kTenantFormat : Format{};
  }
  bool operator==(const Customer&) const = default;
};

}  // namespace perch::config
