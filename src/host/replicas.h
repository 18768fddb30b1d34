#pragma once

// The customers that a host holds, and the terms that it has ever had a seat in.

#include "host/replica.h"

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

  void measure(Metrics& metrics);

 private:
  struct Seat {
    Seat(Incarnation self, CustomerId id, node::Fabric& fabric)
        : starvation(fabric), fsm({self, id, &starvation}) {}

    node::StarvationWatch starvation;
    ownership::HostFsm fsm;
  };

  Seat& seat(CustomerId id) { return seats_.try_emplace(id, self_, id, host_.fabric).first->second; }

  Incarnation self_;
  Surroundings& host_;
  std::map<CustomerId, Seat> seats_;
  absl::flat_hash_map<CustomerId, std::unique_ptr<Replica>> replicas_;
  std::set<CustomerId> ids_;  // of replicas_, so that no walk depends on the order of a hash table
};

}  // namespace perch::host
