#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include "io/customer.h"

namespace perch::io {

// Finds the customer of an inbound frame: by VNI and tags, or on the core circuit by destination.
class Classifier {
 public:
  struct Match {
    Customer* customer = nullptr;
    const Circuit* circuit = nullptr;
  };

  // Both go by the customer's present attachment.
  void add(Customer& customer);
  void remove(const Customer& customer);

  [[nodiscard]] Match classify(const wire::Frame& frame) const;
  [[nodiscard]] std::optional<runtime::Sender> sender_of(Bytes datagram) const;
  // The customer that has the frame's destination address, whichever circuit it came by.
  [[nodiscard]] Customer* addressee_of(Bytes frame) const {
    if (frame.size() < sizeof(MacAddress)) return nullptr;
    const auto found = by_mac_.find(key_of(frame.data()));
    return found == by_mac_.end() ? nullptr : found->second;
  }
  void prefetch(Vni vni) const { by_vni_.prefetch(vni); }

  [[nodiscard]] const auto& by_address() const { return by_address_; }

  // Those with tagged circuits in that VNI or outer VLAN, if there are any.
  using Customers = absl::btree_map<CustomerId, Customer*>;
  [[nodiscard]] const Customers* customers_within(CircuitKey trunk) const {
    const auto found = trunks_.find(trunk);
    return found == trunks_.end() ? nullptr : &found->second;
  }

 private:
  // A number is hashed in a fraction of the time that six bytes take.
  static uint64_t key_of(const uint8_t* mac) {
    return uint64_t{load_be<uint16_t>(mac + 4)} << 32 | load_be<uint32_t>(mac);
  }

  [[nodiscard]] Customer* on_core(Bytes frame) const;
  [[nodiscard]] CircuitKey outermost_circuit(CircuitKey key) const;

  absl::flat_hash_map<Vni, Match> by_vni_;
  // The VNIs and outer VLANs that have tagged circuits within them, and whose those are.
  absl::flat_hash_map<CircuitKey, Customers> trunks_;
  absl::flat_hash_map<uint64_t, Customer*> by_mac_;
  absl::flat_hash_map<Ipv4Address, Customer*> by_address_;
};

}  // namespace perch::io
