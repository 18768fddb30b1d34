#pragma once

// Next-hop tracking on the customer's circuits: which next hops BGP routes use, and which ones ARP or
// neighbour discovery has found dead. journal/next-hop-tracking.md has the reasons.

#include <map>

#include "routing/paths.h"

namespace perch::routing {

class NextHopTracker {
 public:
  // A peer's source has gained that many paths, or lost them if negative.
  void count_paths(const Source& source, int64_t change) {
    const NextHop& hop = source.via.next_hop;
    if (hop.kind == NextHop::Kind::neighbour && hop.address != source.peer_address)
      count_third_party({hop.circuit, hop.address}, change);
  }
  [[nodiscard]] bool is_third_party(const Adjacency& adjacency) const {
    return third_party_paths_.contains(adjacency);
  }

  // Each returns whether they differ from those that it had.
  bool set_dead(std::vector<DeadNextHop> dead);
  bool set_bfd_down(std::vector<Adjacency> down);

  // The verdict on a path that its import policy, if any, accepts. `peer_bfd_down` is that of ImportRules.
  [[nodiscard]] Verdict::Kind verdict_for(const Source& source, bool peer_bfd_down) const;
  // Whether verdict_for() gave the path its verdict, and would now give another.
  [[nodiscard]] bool is_outdated(Verdict verdict, const Source& source, bool peer_bfd_down) const;

  [[nodiscard]] size_t allocated_bytes() const;
  bool dismantle();  // frees a slice; true when little is left

  // The counts are rebuilt from the routes.
  template <class Archive>
  void fields(Archive& a) {
    a(dead_, bfd_down_);
  }

 private:
  void count_third_party(const Adjacency& adjacency, int64_t change);

  std::map<Adjacency, uint32_t> third_party_paths_;
  std::vector<DeadNextHop> dead_;    // by adjacency
  std::vector<Adjacency> bfd_down_;  // in order; next hops of static routes
};

}  // namespace perch::routing
