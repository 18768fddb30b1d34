#pragma once

// The customers that a host holds, and the terms that it has ever had a seat in.

#include "host/replica.h"
#include "node/dropped_customers.h"

namespace perch::host {

class Replicas {
 public:
  Replicas(Incarnation self, Surroundings& host) : self_(self), host_(host) {}

  // Null if it holds none.
  [[nodiscard]] Replica* find(CustomerId id) const {
    const auto found = replicas_.find(id);
    return found == replicas_.end() ? nullptr : found->second.get();
  }

  [[nodiscard]] const std::set<CustomerId>& ids() const { return ids_; }

  // Of all replicas; see Channels::set_partners().
  [[nodiscard]] std::set<Incarnation> partners() const;

  Replica& add(CustomerId id, config::Router config);
  void remove(CustomerId id);

  // It outlives the replica, so that a host which has left a term can say so for good.
  ownership::HostFsm& fsm(CustomerId id) { return seat(id).fsm; }

  node::DroppedCustomers& dropped() { return dropped_; }

  // Frees all of a deleted customer but its last term, with which a restore may bring it back.
  void forget(CustomerId id);

  void measure(Metrics& metrics);

 private:
  struct Seat {
    Seat(Incarnation self, CustomerId id, node::Fabric& fabric)
        : starvation(fabric), fsm({.self = self, .customer = id, .peers = &starvation, .leases = &fabric}) {}

    node::StarvationWatch starvation;
    ownership::HostFsm fsm;
  };

  Seat& seat(CustomerId id);

  Incarnation self_;
  Surroundings& host_;
  std::map<CustomerId, Seat> seats_;
  node::DroppedCustomers dropped_;  // those with a seat and no replica
  absl::flat_hash_map<CustomerId, Epoch> forgotten_;
  absl::flat_hash_map<CustomerId, std::unique_ptr<Replica>> replicas_;
  std::set<CustomerId> ids_;  // of replicas_, so that no walk depends on the order of a hash table
};

}  // namespace perch::host
