#include "routing/best_path.h"

#include "base/random.h"
#include "config/asbrs.h"

namespace perch::routing {
namespace {

// Equally good ones share the traffic whatever `max_paths` says, so that no one of them carries it all.
constexpr size_t kInternetGateways = 16;

struct Candidate {
  size_t index;
  const Path* path;
  const Source* source;
};

// Drops candidates step by step, and notes the step at which each fell.
class Contest {
 public:
  Contest(const Paths& paths, std::span<const PathId> ids, Choice& choice) : choice_(choice) {
    for (size_t i = 0; i < ids.size(); ++i) {
      if (paths[ids[i]].verdict.accepted()) left_.push_back({i, &paths[ids[i]], &paths.source_of(ids[i])});
    }
  }

  [[nodiscard]] const auto& left() const { return left_; }

  void keep_lowest(Step step, auto key) {
    if (left_.size() < 2) return;
    const auto lowest = key(*std::ranges::min_element(left_, {}, key));
    drop(step, [&](const Candidate& candidate) { return key(candidate) != lowest; });
  }

  // MEDs compare only between routes from the same neighbouring AS.
  void keep_lowest_meds() {
    const auto med_of = [](const Candidate& c) { return c.path->merit.med; };
    if (std::ranges::adjacent_find(left_, std::not_equal_to(), med_of) == left_.end()) return;
    sort([](const Candidate& c) { return std::pair(c.path->merit.neighbour, c.path->merit.med); });
    const Merit* lowest = nullptr;
    drop(Step::med, [&](const Candidate& candidate) {
      const Merit& merit = candidate.path->merit;
      if (lowest == nullptr || lowest->neighbour != merit.neighbour) lowest = &merit;
      return merit.med != lowest->med;
    });
  }

  void sort(auto key) { std::ranges::sort(left_, {}, key); }

 private:
  void drop(Step step, auto loses) {
    size_t kept = 0;
    for (const Candidate& candidate : left_) {
      if (loses(candidate)) {
        choice_.lost_at[candidate.index] = step;
      } else {
        left_[kept++] = candidate;
      }
    }
    left_.resize(kept);
  }

  Choice& choice_;
  absl::InlinedVector<Candidate, 8> left_;
};

// A path that is a last resort within BGP also gives way to a floating static route.
uint32_t distance_of_bgp(const Path& path, const Source& source) {
  if (path.verdict.kind == Verdict::Kind::silent_next_hop || path.merit.long_lived_stale)
    return kLastResortDistance;
  if (source.protocol == Protocol::ebgp) return config::kEbgpDistance;
  const uint32_t as_floating = kLastResortDistance - std::min(path.merit.local_pref, kLastResortDistance);
  return std::max<uint32_t>(config::kIbgpDistance, as_floating);
}

// A static route gives way if any BGP path has a lower distance. It must not be only the best one that
// counts: another PE's backup could then hide the path that both should give way to, and as each PE
// advertises only its winner, the two backups would flap or hold each other up. The Internet's paths compete
// last and apart, since any other BGP path would beat them, even one that has lost to the static route.
void keep_best_protocol(Contest& contest) {
  using C = const Candidate&;
  const auto is_bgp = [](C c) { return c.source->protocol >= Protocol::ebgp; };
  if (std::ranges::all_of(contest.left(), is_bgp)) return;
  contest.keep_lowest(Step::protocol, [&](C c) {
    return is_bgp(c) || c.source->is_floating() ? Protocol::ebgp : c.source->protocol;
  });
  enum class Group : uint8_t { local, vpn, internet };
  const auto group_of = [&](C c) {
    return !is_bgp(c) ? Group::local : c.source->via.next_hop.is_internet ? Group::internet : Group::vpn;
  };
  const auto distance_of = [&](Group group) {
    uint32_t lowest = UINT32_MAX;
    for (C c : contest.left()) {
      if (group_of(c) != group) continue;
      lowest =
          std::min<uint32_t>(lowest, is_bgp(c) ? distance_of_bgp(*c.path, *c.source) : c.source->distance);
    }
    return lowest;
  };
  const uint32_t local = distance_of(Group::local);
  const Group winner = distance_of(Group::vpn) < local        ? Group::vpn
                       : distance_of(Group::internet) < local ? Group::internet
                                                              : Group::local;
  contest.keep_lowest(Step::distance, [&](C c) {
    return group_of(c) != winner || (!is_bgp(c) && c.source->distance != local);
  });
}

// The letters are those of RFC 4271, 9.1.2.2. There is no (e): every next hop is one hop or one tunnel away.
void keep_equal_cost(Contest& contest) {
  using C = const Candidate&;
  contest.keep_lowest(Step::internet, [](C c) { return c.source->via.next_hop.is_internet; });
  contest.keep_lowest(Step::silent_next_hop,
                      [](C c) { return c.path->verdict.kind == Verdict::Kind::silent_next_hop; });
  contest.keep_lowest(Step::long_lived_stale,
                      [](C c) { return c.path->merit.long_lived_stale; });                      // RFC 9494
  contest.keep_lowest(Step::local_pref, [](C c) { return ~c.path->merit.local_pref; });         // 9.1.1
  contest.keep_lowest(Step::as_path_length, [](C c) { return c.path->merit.as_path_length; });  // (a)
  contest.keep_lowest(Step::origin, [](C c) { return c.path->merit.origin; });                  // (b)
  contest.keep_lowest_meds();                                                                   // (c)
  contest.keep_lowest(Step::external, [](C c) { return c.source->protocol; });                  // (d)
}

// It stands in for an ASBR's router ID, and differs by RD, so that ASBRs share the traffic.
uint64_t lot_of(const Via& via) { return config::is_from_asbr(via.rd) ? mix(raw(via.rd)) | 1 : 0; }

// (f), then RFC 4456, 9, then (g); and last what tells apart one reflector's paths.
auto tie_breaks(const Candidate& c) {
  return std::tuple(lot_of(c.source->via), c.source->via.router_id, c.source->via.cluster_list_length,
                    c.source->peer_address, c.source->via.rd, c.source->peer);
}

Step tie_break(const Source& best, const Source& other) {
  if (best.via.router_id != other.via.router_id || lot_of(best.via) != lot_of(other.via))
    return Step::router_id;
  if (best.via.cluster_list_length != other.via.cluster_list_length) return Step::cluster_list_length;
  return best.peer_address != other.peer_address ? Step::peer_address : Step::route_distinguisher;
}

size_t most_hops(const Source& best, const NextHop& hop, uint8_t max_paths) {
  if (hop.kind == NextHop::Kind::discard || hop.kind == NextHop::Kind::connected) return 1;
  if (hop.is_internet) return std::max<size_t>(max_paths, kInternetGateways);
  return best.protocol == Protocol::static_route ? SIZE_MAX : max_paths;
}

Choice choose_hops(const Paths& paths, std::span<const PathId> ids, uint8_t max_paths) {
  Choice choice;
  choice.lost_at.resize(ids.size(), Step::filtered);
  choice.forwards.resize(ids.size(), false);
  Contest contest(paths, ids, choice);
  if (contest.left().empty()) return choice;
  keep_best_protocol(contest);
  keep_equal_cost(contest);
  contest.sort(tie_breaks);

  const Candidate& best = contest.left().front();
  const NextHop& best_hop = paths.hops(best.path->hops()).front();
  const size_t most = most_hops(*best.source, best_hop, max_paths);
  for (const Candidate& candidate : contest.left()) {
    choice.lost_at[candidate.index] = tie_break(*best.source, *candidate.source);
    const NextHop& hop = paths.hops(candidate.path->hops()).front();
    if (choice.hops.size() == most || hop.kind != best_hop.kind) continue;
    if (std::ranges::find(choice.hops, hop) != choice.hops.end()) continue;
    choice.hops.push_back(hop);
    choice.forwards[candidate.index] = true;
  }
  choice.best = ids[best.index];
  choice.lost_at[best.index] = Step::won;
  return choice;
}

// The best path by any other ASBR, whatever it has lost on.
void add_backup(const Paths& paths, std::span<const PathId> ids, Hops& hops) {
  const IpAddress asbr = hops.front().address;
  if (std::ranges::any_of(hops, [&](const NextHop& hop) { return hop.address != asbr; })) return;
  PathIds others;
  std::ranges::copy_if(ids, std::back_inserter(others), [&](PathId id) {
    const Via& via = paths.source_of(id).via;
    return config::is_from_asbr(via.rd) && via.next_hop.address != asbr;
  });
  const Choice second = choose_hops(paths, others, 1);
  if (second.best == kNoPath) return;
  hops.push_back(second.hops.front());
  hops.back().is_backup = true;
}

}  // namespace

Choice choose(const Paths& paths, std::span<const PathId> ids, uint8_t max_paths) {
  Choice choice = choose_hops(paths, ids, max_paths);
  if (choice.best != kNoPath && config::is_from_asbr(paths.source_of(choice.best).via.rd))
    add_backup(paths, ids, choice.hops);
  return choice;
}

}  // namespace perch::routing
