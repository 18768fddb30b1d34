#pragma once

// A customer's circuits and the core circuit, arranged for the packet path. It follows from the config alone.

#include <memory>

#include <absl/container/inlined_vector.h>

#include "base/cost.h"
#include "base/prefetch.h"
#include "base/search.h"
#include "base/token_bucket.h"
#include "config/packed.h"
#include "forwarding/policer.h"
#include "wire/ip.h"

namespace perch::forwarding {

// Orders addresses by three comparisons of integers, where their own order would call memcmp.
struct AddressOrder {
  bool operator()(const IpAddress& a, const IpAddress& b) const { return key(a) < key(b); }

  static std::tuple<Family, uint64_t, uint64_t> key(const IpAddress& address) {
    return {address.family, load_be<uint64_t>(&address.octets[0]), load_be<uint64_t>(&address.octets[8])};
  }
};

struct Interface {
  Vni vni{};
  uint32_t index = 0;  // in Interfaces::all(), and in every vector that runs beside it
  uint32_t priority_kbps = 0;
  uint16_t mtu = 0;
  bool core = false;
  bool has_several_switches = false;
  bool is_policed = false;  // in either direction
  config::Urpf urpf = config::Urpf::off;
  bool relays_dhcp = false;
  bool advertises_router = false;
  const config::Acl* acl_in = nullptr;
  const config::Acl* acl_out = nullptr;
  const config::Packed::Circuit* circuit = nullptr;
  uint64_t priority_dscps = 0;
  std::array<uint32_t, 2> rate_kbps{};  // by Direction

  [[nodiscard]] SoldRate rate(Direction direction) const {
    return {rate_kbps[raw(direction)], priority_kbps, priority_dscps};
  }
  [[nodiscard]] std::string name() const { return circuit->unpack().name; }
  [[nodiscard]] bool has_switch(Ipv4Address address) const;

  // Whether a neighbour here could have this address.
  [[nodiscard]] bool on_link(const IpAddress& address) const;

  // Ours on the subnet of `other`, or else our first in its family.
  [[nodiscard]] std::optional<IpAddress> address_toward(const IpAddress& other) const;
};

// Its packets may come and go by any circuit. Its sessions count as on the one that has our end's address.
struct MultihopPeer {
  IpAddress address;
  IpAddress local;
  uint8_t ttl = 0;  // of our BGP segments
  Vni circuit{};
};

class Interfaces {
 public:
  explicit Interfaces(std::shared_ptr<const config::Packed> config);
  Interfaces(const Interfaces&) = delete;

  [[nodiscard]] const config::Packed& config() const { return *config_; }
  [[nodiscard]] std::span<const Interface> all() const { return interfaces_; }
  [[nodiscard]] const Interface& core() const { return *core_; }
  [[nodiscard]] Vni core_vni() const { return core_vni_; }
  [[nodiscard]] const MacAddress& mac() const { return mac_; }
  [[nodiscard]] Ipv4Address core_address() const { return core_address_; }
  [[nodiscard]] config::Label label() const { return label_; }

  // Or the routers before and after us would split the same flows the same way.
  [[nodiscard]] uint64_t flow_salt() const { return core_address_.value; }

  // A gateway, an ASBR or, where there are gateways, a reflector.
  [[nodiscard]] bool is_core_router(Ipv4Address address) const {
    return std::ranges::count(core_routers_, address) != 0;
  }

  // Whether that PE takes labelled Ethernet.
  [[nodiscard]] bool is_asbr(Ipv4Address address) const { return std::ranges::count(asbrs_, address) != 0; }
  // Those that may send it to this customer.
  [[nodiscard]] std::span<const Ipv4Address> admitted_asbrs() const { return admitted_asbrs_; }
  // Those to which its routes may lead.
  [[nodiscard]] std::span<const Ipv4Address> used_asbrs() const { return used_asbrs_; }

  // A reflector, or an address in `vpn.tunnel_sources`.
  [[nodiscard]] bool is_configured_pe(Ipv4Address address) const {
    return std::ranges::any_of(
        configured_pes_, [&](Ipv4Range range) { return (address.value & range.mask) == range.network; });
  }

  [[nodiscard]] const Interface* find(Vni vni) const {
    if (vni == core_vni_) return core_;
    const Vni* found = find_sorted(vnis_, vni);
    return found == nullptr ? nullptr : &interfaces_[static_cast<size_t>(found - vnis_.data())];
  }

  // Starts to fetch what find() and is_local() read first.
  void prefetch() const {
    prefetch_line(vnis_.data() + vnis_.size() / 2);
    prefetch_line(local_ipv4_.data() + local_ipv4_.size() / 2);
  }

  // Its `index`, without reading it.
  [[nodiscard]] size_t index_of(const Interface& interface) const {
    return static_cast<size_t>(&interface - interfaces_.data());
  }

  // The customer's circuit whose subnet holds `address`; any of them if that is link-local.
  [[nodiscard]] const Interface* facing(const IpAddress& address) const;

  [[nodiscard]] const MultihopPeer* multihop_peer(const IpAddress& address) const;
  [[nodiscard]] bool has_multihop_peers() const { return !multihop_peers_.empty(); }
  // The one whose session has the packet's two addresses, if any.
  [[nodiscard]] const MultihopPeer* multihop_sender(const Interface& in, const wire::IpHeader& packet) const;
  [[nodiscard]] Vni session_circuit(const Interface& in, const wire::IpHeader& packet) const {
    const MultihopPeer* peer = multihop_sender(in, packet);
    return peer != nullptr ? peer->circuit : in.vni;
  }

  [[nodiscard]] bool relays_dhcp() const { return relays_dhcp_; }  // on any circuit

  // Whether it is ours on any of the customer's circuits. The core address is no part of the customer's
  // network, which may well use the same number for something else.
  [[nodiscard]] bool is_local(const IpAddress& address) const {
    if (address.family == Family::ipv4) return find_sorted(local_ipv4_, address.v4().value) != nullptr;
    return std::ranges::binary_search(local_, address, AddressOrder{}, &Local::address);
  }

  // Whether it is ours on this very circuit, link-local included.
  [[nodiscard]] bool owns(const Interface& interface, const IpAddress& address) const;

  // Our first address in the family of `other`, on any of the customer's circuits.
  [[nodiscard]] std::optional<IpAddress> any_address_like(const IpAddress& other) const;

  // The same, but not a link-local one.
  [[nodiscard]] std::optional<IpAddress> any_routable_address_like(const IpAddress& other) const;

  // Rearranges a vector that ran beside `before` to run beside these, keeping what belongs to the same VNI.
  template <class T>
  void carry_over(const Interfaces& before, std::vector<T>& each) const {
    std::vector<T> kept(interfaces_.size());
    for (const Interface& interface : interfaces_) {
      const Interface* same = before.find(interface.vni);
      if (same != nullptr) kept[interface.index] = std::move(each[same->index]);
    }
    each = std::move(kept);
  }

  [[nodiscard]] size_t memory_bytes() const {
    return sizeof(Interfaces) + allocated_size_of(vnis_) + allocated_size_of(interfaces_) +
           allocated_size_of(local_ipv4_) + allocated_size_of(local_);
  }

 private:
  struct Local {
    IpAddress address;
    uint8_t subnet_length;
    Vni vni;
  };

  struct Ipv4Range {
    uint32_t network;
    uint32_t mask;
  };

  void add(const config::Packed::Circuit& packed);

  std::vector<Vni> vnis_;  // beside interfaces_, and dense for the search
  std::vector<Interface> interfaces_;
  std::vector<uint32_t> local_ipv4_;  // as local_, and dense
  const Interface* core_ = nullptr;
  MacAddress mac_;
  Ipv4Address core_address_;
  config::Label label_;
  Vni core_vni_;
  absl::InlinedVector<Ipv4Address, 4> core_routers_;
  std::vector<Ipv4Address> asbrs_;
  std::vector<Ipv4Address> admitted_asbrs_;
  std::vector<Ipv4Address> used_asbrs_;
  absl::InlinedVector<Ipv4Range, 2> configured_pes_;
  std::vector<Local> local_;                  // in AddressOrder
  std::vector<MultihopPeer> multihop_peers_;  // likewise
  bool relays_dhcp_ = false;
  std::shared_ptr<const config::Packed> config_;
};

}  // namespace perch::forwarding
