#include "routing/border_pair.h"

#include "base/retention.h"
#include "routing/route_writer.h"
#include "routing/upkeep.h"

namespace perch::routing {
namespace {

using std::chrono::seconds;

// No border passes on a dead route for longer. So long is a peer taken to lag, and a replaced copy held back.
constexpr seconds kLongestLag = retention::kPromise;
// A copy that may as well be the newer one waits for no longer than it takes to find a session dead.
constexpr seconds kLongestDoubt = 10s;
constexpr seconds kWalkIntervalInARevisit = 1s;

// They are saved in one step. All further RDs share one entry, which makes a peer lag in more of them.
constexpr size_t kMostRds = 1024;
constexpr config::RouteDistinguisher kOtherRds{UINT64_MAX};
constexpr size_t kMostListed = 8192;  // these too are saved in one step

constexpr Cost kSliceCost = 200 * kMicrosecond;
constexpr Cost kVisitCost = 20;
constexpr Cost kComparisonCost = 60;
constexpr Cost kHoldCost = 300;

enum class Reason : uint8_t { replaced = 1, in_doubt, stands_in };

// A hold has sixteen bits: two for its reason, and its end as a second of a clock that goes round.
constexpr int64_t kSecondsInARound = 1 << 14;
static_assert(raw(Reason::stands_in) * kSecondsInARound == Verdict::kFirstStandInHold);

int64_t second_of(Time time) { return time.time_since_epoch() / 1s; }
Reason reason_of(uint16_t hold) { return Reason(hold / kSecondsInARound); }

uint16_t hold_for(Reason reason, Time now) {
  const Time end = now + (reason == Reason::replaced ? kLongestLag : kLongestDoubt);
  return static_cast<uint16_t>(raw(reason) * kSecondsInARound + second_of(end) % kSecondsInARound);
}

// No later than `now` if it is over.
Time end_of(uint16_t hold, Time now) {
  const seconds left((hold - second_of(now)) & (kSecondsInARound - 1));
  return left <= kLongestLag ? Time(seconds(second_of(now)) + left) : now;
}

// Such a copy speaks of the way by which it came, as when one border's reflector is drained (RFC 8326).
bool is_last_resort(const Paths& paths, PathId path) {
  return paths[path].merit.long_lived_stale ||
         (paths[path].verdict.accepted() && paths[path].merit.local_pref == 0);
}

PathId find_path(const Paths& paths, Entry entry, PathName name) {
  const auto name_of = [&](PathId path) { return paths.source_of(path).name(); };
  if (!entry.is_list()) return !entry.empty() && name_of(entry.path()) == name ? entry.path() : kNoPath;
  const PathIds& all = paths[entry.list()].paths;
  const PathId* found = std::ranges::lower_bound(all, name, {}, name_of);
  return found != all.end() && name_of(*found) == name ? *found : kNoPath;
}

}  // namespace

// What happens to one peer's copy of one route: an announcement, a withdrawal, or the end of a hold.
class BorderPair::Change {
 public:
  Change(BorderPair& border_pair, TableState& table, RouteWriter& writer, const Prefix& prefix, PathName name)
      : pair_(border_pair),
        table_(table),
        writer_(writer),
        prefix_(prefix),
        name_(name),
        side_(name.peer == border_pair.sides_[0].peer ? 0 : 1),
        others_name_{border_pair.sides_[1 - side_].peer, name.rd},
        entry_(table.entries.get(prefix)),
        own_stored_(find_path(table.paths, entry_, name_)),
        other_stored_(find_path(table.paths, entry_, others_name_)),
        own_(if_live(own_stored_)),
        other_(if_live(other_stored_)) {}

  void announce(PathId path) {
    if (is_last_resort(table_.paths, path)) return give_way(path);
    if (!table_.paths[path].verdict.accepted()) {
      note_withdrawal();
      return give_way(path);
    }
    const bool is_match = matches_other(path);
    if (own_ == kNoPath && other_ != kNoPath) settle_withdrawal(1 - side_);
    const bool is_news = !are_equal(own_, path);
    const bool was_alone = counts(own_) ? !counts(other_) : is_in_doubt(own_);
    const bool other_was_first = is_in_doubt(other_) && may_match_other(path);
    if (was_alone && is_news && !other_was_first) note_that_other_lags();

    if (is_match) {
      put_own(path);
      if (is_held(other_)) release_other();
    } else if (may_be_older()) {
      // Or a route that keeps changing would wait for ever.
      put_own(*with_hold(path, is_in_doubt(own_) ? hold_of(own_) : new_hold(Reason::in_doubt)));
    } else {
      const bool replaces_other = counts(other_) && are_alike(own_, other_);
      put_own(path);
      if (replaces_other) {
        put_other(*with_hold(other_, new_hold(Reason::replaced)));
      } else if (is_news && is_in_doubt(other_)) {
        put_other(*with_hold(other_, new_hold(Reason::in_doubt)));
      } else {
        drop_others_stand_in();
      }
    }
  }

  void withdraw() {
    if (stands_in(own_stored_)) return;
    if (is_other_newer()) return give_way(kNoPath);
    note_withdrawal();
    if (counts(own_) && is_held(other_)) return put_own(*with_hold(own_, new_hold(Reason::stands_in)));
    put_own(kNoPath);
    drop_others_stand_in();
  }

  // Whether the copy that it waited for, or stood in for, has become of no use since.
  [[nodiscard]] bool is_hold_needless() const {
    if (stands_in(own_stored_)) return !is_held(other_);
    if (!is_held(own_)) return false;
    if (counts(other_)) {
      return table_.paths[other_].verdict.kind == Verdict::Kind::silent_next_hop &&
             hop_of(own_).address != hop_of(other_).address;
    }
    return !is_in_doubt(own_) && !stands_in(other_stored_);
  }

  void end_hold() {
    if (stands_in(own_stored_)) return give_way(kNoPath);
    if (!is_held(own_stored_)) return;  // it has ended with the other's
    put_own(*import_anew(table_, prefix_, own_stored_));
    drop_others_stand_in();
  }

 private:
  // A path that is stale, withdrawn or filtered on import says nothing of its peer's pace.
  [[nodiscard]] PathId if_live(PathId path) const {
    const Paths& paths = table_.paths;
    if (path == kNoPath || is_last_resort(paths, path) || stands_in(path)) return kNoPath;
    if (!paths[path].verdict.accepted() && !is_held(path)) return kNoPath;
    return is_current(table_, path, prefix_.family()) ? path : kNoPath;
  }

  [[nodiscard]] uint16_t hold_of(PathId path) const {
    return path != kNoPath ? table_.paths[path].verdict.hold() : 0;
  }
  [[nodiscard]] uint16_t new_hold(Reason reason) const { return hold_for(reason, pair_.now_); }

  [[nodiscard]] bool counts(PathId path) const { return path != kNoPath && hold_of(path) == 0; }
  [[nodiscard]] bool stands_in(PathId path) const { return reason_of(hold_of(path)) == Reason::stands_in; }
  [[nodiscard]] bool is_held(PathId path) const { return hold_of(path) != 0 && !stands_in(path); }
  [[nodiscard]] bool is_in_doubt(PathId path) const { return reason_of(hold_of(path)) == Reason::in_doubt; }

  [[nodiscard]] const NextHop& hop_of(PathId path) const { return table_.paths.source_of(path).via.next_hop; }

  // Copies may have come by reflectors that each put their own address as the next hop.
  [[nodiscard]] bool are_alike(PathId a, PathId b) const {
    if (a == kNoPath || b == kNoPath || table_.paths[a].received != table_.paths[b].received) return false;
    return hop_of(a) == hop_of(b) || hop_of(a).address != hop_of(b).address;
  }

  [[nodiscard]] bool are_equal(PathId a, PathId b) const { return are_alike(a, b) && hop_of(a) == hop_of(b); }

  // If its own next hop changes, that is not a reflector's but a PE's.
  [[nodiscard]] bool may_match_other(PathId path) const {
    const bool has_moved = own_ != kNoPath && hop_of(own_).address != hop_of(path).address;
    return has_moved ? are_equal(path, other_) : are_alike(path, other_);
  }

  // While one is behind, its next hop may be a PE that the route has left.
  [[nodiscard]] bool matches_other(PathId path) const {
    const bool is_repeated = counts(own_) && counts(other_) && are_equal(own_, path);
    const Paces* paces = pair_.find_paces(name_.rd);
    const bool other_owes = own_ == kNoPath && paces != nullptr && paces->of[1 - side_].owed_withdrawals != 0;
    return (lags(0) || lags(1) || other_owes) && !is_repeated ? are_equal(path, other_)
                                                              : may_match_other(path);
  }

  [[nodiscard]] bool lags(size_t side) const {
    const Paces* paces = pair_.find_paces(name_.rd);
    return paces != nullptr && pair_.now_ < paces->of[side].lags_until;
  }

  // For an announcement that differs from the other's copy.
  [[nodiscard]] bool may_be_older() const {
    if (stands_in(own_stored_)) return false;
    return counts(own_) ? lags(side_) && counts(other_) && are_alike(own_, other_)
                        : lags(side_) || counts(other_);
  }

  // Than a copy that is withdrawn. To be older, it would have had to miss a state.
  [[nodiscard]] bool is_other_newer() const {
    return counts(own_) && is_in_doubt(other_) && !lags(1 - side_);
  }

  void note_withdrawal() {
    if (is_other_newer()) return;
    if (is_in_doubt(own_)) note_that_other_lags();
    if (own_ != kNoPath && counts(other_)) {
      ++pair_.note_paces(name_.rd).of[1 - side_].owed_withdrawals;
    } else if (counts(own_) && (other_ != kNoPath || !settle_withdrawal(side_))) {
      note_that_other_lags();
    }
  }

  // If both lagged, each would wait for the other.
  void note_that_other_lags() {
    if (!lags(side_)) pair_.note_paces(name_.rd).of[1 - side_].lags_until = pair_.now_ + kLongestLag;
  }

  void release_other() { put_other(*import_anew(table_, prefix_, other_)); }

  // `rest` takes the place of its copy, and is of no use to the route.
  void give_way(PathId rest) {
    const bool was_in_use = counts(own_) || stands_in(own_stored_);
    was_in_use&& is_held(other_) ? release_other() : drop_others_stand_in();
    put_own(rest);
  }

  void drop_others_stand_in() {
    if (stands_in(other_stored_)) put_other(kNoPath);
  }

  // Returns whether that side owed one.
  bool settle_withdrawal(size_t side) {
    Paces* paces = pair_.find_paces(name_.rd);
    if (paces == nullptr || paces->of[side].owed_withdrawals == 0) return false;
    --paces->of[side].owed_withdrawals;
    return true;
  }

  Held<PathId> with_hold(PathId path, uint16_t hold) {
    table_.spent += kHoldCost + table_.paths.imported_weight(path);
    pair_.release_at_ = std::min(pair_.release_at_, end_of(hold, pair_.now_));
    pair_.list(prefix_);
    return table_.paths.held_back(path, hold);
  }

  // Each may free the path that it replaces.
  void put_own(PathId path) { writer_.put(prefix_, name_, path); }
  void put_other(PathId path) { writer_.put(prefix_, others_name_, path); }

  BorderPair& pair_;
  TableState& table_;
  RouteWriter& writer_;
  const Prefix& prefix_;
  PathName name_;
  size_t side_;
  PathName others_name_;
  Entry entry_;  // these five, as they were before the change
  PathId own_stored_;
  PathId other_stored_;
  PathId own_;
  PathId other_;
};

void BorderPair::put(TableState& table, RouteWriter& writer, const Prefix& prefix, PathName name,
                     PathId path) {
  table.spent += kComparisonCost;
  Change change(*this, table, writer, prefix, name);
  path != kNoPath ? change.announce(path) : change.withdraw();
  unlist_if_free(table, prefix);
  if (!lost_ || lost_->peer() == name.peer) return;
  const PathName twins_name{lost_->peer(), name.rd};
  const PathId twin = find_path(table.paths, Entry(table.entries.get(prefix)), twins_name);
  if (twin != kNoPath && !is_current(table, twin, prefix.family())) writer.put(prefix, twins_name, kNoPath);
}

bool BorderPair::outvote_stale(PeerId peer) {
  if (!has(peer)) return true;
  const size_t side = peer == sides_[0].peer ? 0 : 1;
  if (sides_[side].behind_in.contains(kOtherRds)) return true;
  if (!lost_ || lost_->peer() != peer) lost_.emplace(peer, sides_[1 - side].peer, sides_[side].behind_in);
  return lost_->spares_none();
}

BorderPair::Paces* BorderPair::find_paces(config::RouteDistinguisher rd) {
  auto found = rds_.find(rd);
  if (found == rds_.end()) found = rds_.find(kOtherRds);
  return found != rds_.end() ? &found->second : nullptr;
}

BorderPair::Paces& BorderPair::note_paces(config::RouteDistinguisher rd) {
  Paces* found = find_paces(rd);
  Paces& paces = found != nullptr ? *found : rds_[rds_.size() < kMostRds ? rd : kOtherRds];
  paces.kept_until = now_ + kLongestLag;
  return paces;
}

void BorderPair::review(TableState& table, Time now, Peers peers) {
  if (second_of(std::exchange(now_, now)) != second_of(now))
    std::erase_if(rds_, [&](const auto& entry) { return entry.second.kept_until <= now; });
  for (size_t side = 0; side < sides_.size(); ++side) {
    const uint32_t generation = peers[side] != kNoPeer ? table.peer(peers[side]).in.ipv4.generation : 0;
    if (sides_[side].peer == peers[side] && sides_[side].generation == generation) continue;
    sides_[side].peer = peers[side];
    sides_[side].generation = generation;
    release_all(1 - side);
  }
  if (!position_ && now >= release_at_) {
    start_walk();
    release_at_ = kNever;
  }
  // A revisit may filter the copy for which another is held back.
  const bool is_revisiting = (table.upkeep && table.upkeep->thorough) || table.revalidation.position;
  if (is_revisiting && may_have_holds()) release_at_ = std::min(release_at_, now + kWalkIntervalInARevisit);
}

// The other has lost its session, so its own word is all that there is.
void BorderPair::release_all(size_t side) {
  lost_.reset();
  sides_[1 - side].behind_in.clear();
  for (auto& [rd, paces] : rds_) {
    if (const Pace& lost = paces.of[1 - side]; lost.owed_withdrawals != 0 || now_ < lost.lags_until)
      sides_[1 - side].behind_in.insert(rd);
    paces.of[side] = {};
    paces.of[1 - side].owed_withdrawals = 0;
  }
  sides_[side].is_released = true;
  start_walk();
}

void BorderPair::start_walk() {
  position_ = Prefix{};
  has_overflowed_ = false;
  if (!are_all_listed_) held_.clear();
}

void BorderPair::list(const Prefix& prefix) {
  if (held_.size() < kMostListed) {
    held_.insert(prefix);
  } else if (!held_.contains(prefix)) {
    are_all_listed_ = false;
    has_overflowed_ = true;
  }
}

void BorderPair::unlist_if_free(TableState& table, const Prefix& prefix) {
  const auto found = held_.find(prefix);
  if (found == held_.end()) return;
  bool is_free = true;
  table.paths.for_each_path(Entry(table.entries.get(prefix)), [&](PathId path) {
    table.spent += kVisitCost;
    is_free &= table.paths[path].verdict.hold() == 0;
  });
  if (is_free) held_.erase(found);
}

void BorderPair::release_slice(TableState& table) {
  if (lost_ && lost_->has_work()) lost_->work(table);
  if (!position_) return;
  const Paths& paths = table.paths;
  RouteWriter writer(table);
  std::vector<std::pair<Prefix, PathName>> due;
  Cost planned = 0;
  const auto visit = [&](const Prefix& prefix, uint64_t value) {
    if (planned >= kSliceCost) return false;
    paths.for_each_path(Entry(value), [&](PathId path) {
      planned += kVisitCost;
      table.spent += kVisitCost;
      const uint16_t hold = paths[path].verdict.hold();
      if (hold == 0) return;
      const PathName name = paths.source_of(path).name();
      if (!has(name.peer)) return;
      planned += kComparisonCost;
      table.spent += kComparisonCost;
      list(prefix);
      if (const Time end = end_of(hold, now_);
          end > now_ && !sides_[name.peer == sides_[0].peer ? 0 : 1].is_released &&
          !Change(*this, table, writer, prefix, name).is_hold_needless()) {
        release_at_ = std::min(release_at_, end);
        return;
      }
      due.emplace_back(prefix, name);
      planned += kHoldCost + table.peer(name.peer).rules->policy.route_cost(paths.imported_weight(path));
    });
    return true;
  };
  if (are_all_listed_) {
    auto next = held_.lower_bound(*position_);
    while (next != held_.end() && visit(*next, table.entries.get(*next))) {
      planned += kHoldCost;
      table.spent += kHoldCost;
      const Prefix prefix = *next++;
      unlist_if_free(table, prefix);
    }
    position_ = next != held_.end() ? std::optional(*next) : std::nullopt;
  } else {
    position_ = table.entries.visit(*position_, visit);
  }
  for (const auto& [prefix, name] : due) {
    Change(*this, table, writer, prefix, name).end_hold();
    unlist_if_free(table, prefix);
  }
  if (position_) return;
  sides_[0].is_released = sides_[1].is_released = false;
  are_all_listed_ = !has_overflowed_;
}

}  // namespace perch::routing
