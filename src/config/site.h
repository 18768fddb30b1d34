#pragma once

#include "base/format.h"
#include "config/borders.h"
#include "config/evpn.h"

namespace perch::config {

// The one circuit that all of a site's sandboxes share toward the backbone.
struct Core {
  Vni vni{};
  std::vector<Endpoint> switches;
  Framing framing = Framing::plain;  // `bundled` is off as for a Circuit, which says why; journal/bundles.md
  Prefix subnet;
  Prefix sandbox_addresses;           // the part of the subnet that the controller hands out
  std::vector<Ipv4Address> gateways;  // carry packets to any next hop but a reflector or a gateway, by flow
  uint16_t mtu = 9000;
  // Where the sandboxes of other sites, and other PEs, have their addresses. As on `subnet`, no customer's
  // packet is forwarded to the tunnel port there. See journal/known-pes.md.
  std::vector<Prefix> remote_subnets;
  // Where there are sandboxes, beside `sandbox_addresses`, and no other PEs. See routing/claimed_tenant.h.
  std::vector<Prefix> other_sandboxes;

  [[nodiscard]] Format since(const void* field) const {
    if (field >= &other_sandboxes) return kIdentityFormat;
    return field == &remote_subnets ? kTenantFormat : Format{};
  }
  bool operator==(const Core&) const = default;
};

// Takes BMP (RFC 7854) from every sandbox.
struct Collector {
  Ipv4Address address;  // on the core circuit
  uint16_t port = 1790;

  bool operator==(const Collector&) const = default;
};

// Serves the RPKI's data (RFC 8210).
struct RpkiCache {
  Ipv4Address address;  // on the hosts' own network
  uint16_t port = 323;

  bool operator==(const RpkiCache&) const = default;
};

// Who forwards customers' packets: the gate, by a copy of the sandbox's table, or the sandbox on its host.
// The first is the default, also for a site that was stored before there was a choice.
enum class Forwarding : uint8_t { gate, host };

// A neighbour's options, without those that belong to one session alone, such as its address.
struct NeighbourTemplate : Neighbour {
  std::string name;

  template <class Archive>
  void fields(Archive& a) {
    a(name, static_cast<Neighbour&>(*this));
  }
  bool operator==(const NeighbourTemplate&) const = default;
};

// What a site's customers may use by name, so that it is written and changed in one place. See shared.h.
struct Shared {
  std::vector<PrefixList> prefix_lists;
  std::vector<Policy> policies;
  std::vector<Acl> acls;
  std::vector<NeighbourTemplate> neighbour_templates;

  bool operator==(const Shared&) const = default;
};

struct Site {
  std::string name;
  uint8_t number = 0;  // keeps what the controller hands out apart from other sites'
  Asn asn = 0;
  Core core;
  std::vector<Ipv4Address> reflectors;
  uint16_t hold_s = 9;
  uint32_t recovery_updates_per_s = 400'000;  // prefixes that restarted sandboxes may send the reflectors

  // Shows a collector every peer's routes before policy. Off, as it needs a collector, and costs a connection
  // and up to 512 kB for each customer. Set it if you keep such a record. The gain was not measured; see
  // journal/bmp.md.
  std::optional<Collector> bmp;
  Forwarding forwarding{};

  std::optional<Borders> borders;  // beside `reflectors` only while a site changes from one to the other
  Shared shared;

  std::vector<RpkiCache> rpki_caches;  // the preferred one first
  std::optional<Evpn> evpn;            // for switches that do not learn from VXLAN

  // RDs that no stranger's PE has, and that customers may so be given by hand. See journal/colliding-rds.md.
  std::vector<TargetRange> own_rds;

  // Those with which a customer's sandbox may have a session: `reflectors`, and then every pair's borders.
  [[nodiscard]] std::vector<Ipv4Address> reflectors_and_borders() const;
  [[nodiscard]] std::optional<size_t> border_index_of(Ipv4Address address) const;  // in `borders.addresses`
  [[nodiscard]] std::optional<BorderId> border_at(Ipv4Address address) const;

  [[nodiscard]] Format since(const void* field) const {
    if (field >= &own_rds) return kIdentityFormat;
    return field >= &forwarding ? kTenantFormat : Format{};
  }
  bool operator==(const Site&) const = default;
};

// All that a sandbox and its gate are told: valid, and with the identity filled in.
struct Router {
  CustomerId id{};
  Revision revision{};
  Site site;
  Customer customer;

  // None for a customer's sandbox. A border's `customer` has only a name, an identity, limits and its pair.
  [[nodiscard]] std::optional<BorderId> border() const {
    if (!is_border_name(customer.name)) return std::nullopt;
    return customer.name.ends_with('a') ? BorderId::a : BorderId::b;
  }
  // The pair that it is a client or a member of, by BorderId. Empty in a site without borders.
  [[nodiscard]] std::span<const Ipv4Address> own_borders() const {
    return site.borders ? site.borders->addresses_of(customer.pair()) : std::span<const Ipv4Address>();
  }
  [[nodiscard]] size_t backbone_sessions() const { return site.reflectors.size() + own_borders().size(); }
  bool operator==(const Router&) const = default;
};

// It names neither borders nor reflectors, and its core has what borders need.
[[nodiscard]] bool has_borders_by_default(const Site& site);

// The last two addresses of the pool but one, which may be the subnet's broadcast address. Each further pair
// has the two below.
[[nodiscard]] std::vector<Ipv4Address> default_border_addresses(const Core& core, PairNumber pairs = 1);

// The sandbox of a border, whose address must be filled in. The controller completes its identity.
[[nodiscard]] Customer border_sandbox(const Borders& borders, BorderId id, PairNumber pair = 1);

}  // namespace perch::config
