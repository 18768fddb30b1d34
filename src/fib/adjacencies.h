#pragma once

// Writes a table's Adjacency records, which join what the sandbox has resolved to what the config says.

#include "fib/circuits.h"
#include "fib/update.h"

namespace perch::fib {

IpAddress to_address(Family family, Key key);
IpAddress address_of(const Adjacency& adjacency);

class Adjacencies {
 public:
  Adjacencies(Account& account, const Circuits& circuits) : account_(account), circuits_(circuits) {}

  // An adjacency lasts while it is held or resolved.
  Ref hold(Hop::Kind kind, Vni circuit, const IpAddress& address);
  void release(Ref ref);

  // `stations` is the root of TableRecord::stations.
  void set_neighbour(const Neighbour& neighbour, uint32_t generation, Ref& stations);

  [[nodiscard]] std::optional<Neighbour> find_resolved(Vni circuit, const IpAddress& address) const;

  // Up to `limit` resolved or dead neighbours of generations before that, in order.
  [[nodiscard]] std::vector<Neighbour> older_neighbours(uint32_t generation, const Neighbour& after,
                                                        size_t limit) const;

  // Forgets some neighbours of generations before that. Returns whether it has been through all of them.
  bool sweep(uint32_t generation, Ref& stations, size_t& budget);
  void restart_sweep() { swept_to_ = {}; }

  // The config or a path's MTU has changed.
  void refresh();

  // Sets CircuitRecord::usual_senders and usual_switches, so it is only for the table that packets go by.
  void choose_usual_senders(Vni vni);

  [[nodiscard]] size_t size() const { return by_name_.size(); }

 private:
  struct Name {
    Hop::Kind kind{};
    Vni circuit{};
    bool is_ipv6 = false;
    uint64_t high = 0;
    uint64_t low = 0;

    auto operator<=>(const Name&) const = default;
  };

  static Name name_of(const Adjacency& adjacency) {
    return {adjacency.kind, Vni{adjacency.vni}, adjacency.is_ipv6 != 0, adjacency.address.high,
            adjacency.address.low};
  }

  static Name name_of_neighbour(Vni circuit, const IpAddress& address) {
    const Key key = KeyPrefix::of(address).key;
    return {Hop::neighbour, circuit, address.family == Family::ipv6, key.high, key.low};
  }

  [[nodiscard]] Adjacency& at(Ref ref) const { return account_.at<Adjacency>(ref); }
  void refresh(Adjacency& adjacency);
  void set_dead(Ref ref, bool is_dead);
  void forget_neighbour(Ref ref, Ref& stations);
  void count_station(const Adjacency& neighbour, int change, Ref& stations);

  Account& account_;
  const Circuits& circuits_;  // release() and sweep() do without, as a table may outlive its customer
  absl::btree_map<Name, Ref> by_name_;
  Name swept_to_;
};

}  // namespace perch::fib
