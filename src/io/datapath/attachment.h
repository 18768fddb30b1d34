#pragma once

// The little that a gate knows of a customer: which frames are its own, coming in and going out.

#include <absl/container/inlined_vector.h>
#include <boost/container/flat_map.hpp>

#include "base/cost.h"
#include "base/prefetch.h"
#include "base/result.h"
#include "base/search.h"
#include "config/site.h"
#include "fib/vrf.h"
#include "io/datapath/drops.h"
#include "wire/frame.h"

namespace perch::io {

struct Circuit {
  static constexpr uint16_t kRemoved = UINT16_MAX;  // the index of one that is no longer configured

  Vni vni{};
  config::Framing framing{};
  bool is_core = false;
  uint16_t index = 0;   // among its customer's: the core, and then the others by VNI
  fib::Ref in_fib = 0;  // if its customer has a Vrf
  absl::InlinedVector<Endpoint, 2> switches;
  absl::InlinedVector<IpAddress, 2> addresses;  // the sandbox's own
  bool is_filtered = false;                     // by uRPF, an inbound ACL or a policer
  uint16_t mtu = 0;                             // not of the core

  [[nodiscard]] const Endpoint* find_switch(Ipv4Address address) const {
    const auto* const found = std::ranges::find(switches, address, &Endpoint::address);
    return found == switches.end() ? nullptr : found;
  }
};

// All of a usual customer's vector, and the first lines of a larger one's.
template <class T>
void prefetch_start(const std::vector<T>& vector) {
  constexpr size_t kMostBytes = 256;
  prefetch_between(vector.data(), vector.data() + std::min(vector.size(), kMostBytes / sizeof(T)));
}

enum class Plane : uint8_t { data, control };

class Attachment {
 public:
  Attachment() = default;
  explicit Attachment(const config::Router& config);

  // Which has the same config.
  void link_to(const fib::Vrf& vrf);

  [[nodiscard]] const Circuit* find_circuit(Vni vni) const {
    if (vni == core_.vni) return &core_;
    const Vni* found = find_sorted(vnis_, vni);
    return found == nullptr ? nullptr : &circuits_[static_cast<size_t>(found - vnis_.data())];
  }

  void prefetch_index() const { prefetch_start(vnis_); }

  // Circuit::index, without the cache miss of reading the circuit.
  [[nodiscard]] std::optional<size_t> index_of(Vni vni) const {
    const Circuit* circuit = find_circuit(vni);
    if (circuit == nullptr) return std::nullopt;
    return circuit == &core_ ? 0 : static_cast<size_t>(circuit - circuits_.data()) + 1;
  }

  // For a frame that a switch has sent on one of its circuits.
  [[nodiscard]] Result<Plane, Drop> admit(const Circuit& circuit, const wire::Frame& frame) const;

  // For a frame that its sandbox has sent.
  [[nodiscard]] std::optional<Drop> check_outbound(const Circuit& circuit, Bytes frame) const;

  // Whether it is one of the site's gateways, reflectors or ASBRs, or its collector.
  [[nodiscard]] bool is_core_neighbour(Ipv4Address address) const {
    return std::ranges::count(core_neighbours_, address) != 0;
  }

  // Whether it is one of the customer's BGP neighbours.
  [[nodiscard]] bool is_peer(const IpAddress& address) const {
    return std::ranges::binary_search(peers_, address);
  }
  [[nodiscard]] bool is_enabled_peer(const IpAddress& address) const {
    return is_peer(address) && std::ranges::count(shut_down_peers_, address) == 0;
  }

  [[nodiscard]] bool is_border() const { return is_border_; }
  [[nodiscard]] Revision revision() const { return revision_; }
  [[nodiscard]] MacAddress mac() const { return mac_; }
  [[nodiscard]] const Circuit& core() const { return core_; }
  [[nodiscard]] const std::vector<Circuit>& circuits() const { return circuits_; }
  [[nodiscard]] const config::Limits& limits() const { return limits_; }

  // The most that its ACLs can make one packet cost a host.
  [[nodiscard]] Cost acl_cost() const { return acl_cost_; }

  // Our end of a multihop session, whose packets may come by any circuit.
  [[nodiscard]] bool is_multihop_address(const IpAddress& address) const {
    return !multihop_addresses_.empty() && multihop_addresses_.contains(address);
  }

  // The circuit by which the sandbox knows the session of a packet that came by `in`, for its address `own`.
  [[nodiscard]] Vni session_circuit(const Circuit& in, const IpAddress& own) const {
    const auto found = multihop_addresses_.find(own);
    return in.is_core || found == multihop_addresses_.end() ? in.vni : found->second;
  }

 private:
  MacAddress mac_;
  config::Limits limits_;
  Cost acl_cost_ = 0;
  std::vector<Vni> vnis_;  // sorted, and in step with circuits_
  std::vector<Circuit> circuits_;
  Circuit core_;
  Revision revision_{};
  bool is_border_ = false;
  std::vector<Ipv4Address> core_neighbours_;
  std::vector<IpAddress> shut_down_peers_;
  std::vector<IpAddress> peers_;                                   // sorted
  boost::container::flat_map<IpAddress, Vni> multihop_addresses_;  // each with the circuit that has it
};

}  // namespace perch::io
