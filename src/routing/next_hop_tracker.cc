#include "routing/next_hop_tracker.h"

namespace perch::routing {

void NextHopTracker::count_third_party(const Adjacency& adjacency, int64_t change) {
  const auto place = third_party_paths_.try_emplace(adjacency).first;
  place->second = static_cast<uint32_t>(place->second + change);
  if (place->second == 0) third_party_paths_.erase(place);
}

bool NextHopTracker::set_dead(std::vector<DeadNextHop> dead) {
  if (dead == dead_) return false;
  dead_ = std::move(dead);
  return true;
}

bool NextHopTracker::set_bfd_down(std::vector<Adjacency> down) {
  if (down == bfd_down_) return false;
  bfd_down_ = std::move(down);
  return true;
}

Verdict::Kind NextHopTracker::verdict_for(const Source& source, bool peer_bfd_down) const {
  using Kind = Verdict::Kind;
  const NextHop& hop = source.via.next_hop;
  if (hop.kind != NextHop::Kind::neighbour) return Kind::accepted;
  const Adjacency adjacency{hop.circuit, hop.address};
  if (source.needs_bfd && std::ranges::binary_search(bfd_down_, adjacency)) return Kind::bfd_down;
  const auto dead = std::ranges::lower_bound(dead_, adjacency, {}, &DeadNextHop::adjacency);
  if (dead == dead_.end() || dead->adjacency != adjacency)
    return peer_bfd_down ? Kind::silent_next_hop : Kind::accepted;
  // A router that polices ARP, or whose control plane is restarting, can ignore ARP and still forward. So a
  // peer's routes through itself stay as a last resort until its session or its BFD confirms the death.
  const bool is_the_peer = source.peer != kNoPeer && dead->router == source.peer_address;
  return is_the_peer ? Kind::silent_next_hop : Kind::dead_next_hop;
}

bool NextHopTracker::is_outdated(Verdict verdict, const Source& source, bool peer_bfd_down) const {
  using Kind = Verdict::Kind;
  const bool follows_next_hop =
      verdict.kind == Kind::accepted || verdict.kind == Kind::silent_next_hop || verdict.has_dead_next_hop();
  return follows_next_hop && source.via.next_hop.kind == NextHop::Kind::neighbour &&
         verdict.kind != verdict_for(source, peer_bfd_down);
}

size_t NextHopTracker::allocated_bytes() const {
  constexpr size_t kMapNodeBytes = 80;
  return kMapNodeBytes * third_party_paths_.size() + allocated_size_of(dead_) + allocated_size_of(bfd_down_);
}

bool NextHopTracker::dismantle() {
  constexpr size_t kSlice = 4096;
  for (size_t freed = 0; freed < kSlice && !third_party_paths_.empty(); ++freed)
    third_party_paths_.erase(third_party_paths_.begin());
  return third_party_paths_.empty();
}

}  // namespace perch::routing
