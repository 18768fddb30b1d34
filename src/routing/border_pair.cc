#include "routing/border_pair.h"

#include "routing/route_writer.h"
#include "routing/upkeep.h"

namespace perch::routing {
namespace {

using std::chrono::seconds;

// No border passes on a dead route for longer. So long is a peer taken to lag, and a replaced copy held back.
constexpr seconds kLongestLag = 120s;
// A copy that may as well be the newer one waits for no longer than it takes to find a session dead.
constexpr seconds kLongestDoubt = 10s;

// They are saved in one step. All further RDs share one entry, which makes a peer lag in more of them.
constexpr size_t kMostRds = 1024;
constexpr config::RouteDistinguisher kOtherRds{UINT64_MAX};

constexpr Cost kSliceCost = 200 * kMicrosecond;
constexpr Cost kVisitCost = 20;
constexpr Cost kComparisonCost = 60;
constexpr Cost kHoldCost = 300;

enum class Reason : uint8_t { replaced = 1, in_doubt };

// A hold has sixteen bits: two for its reason, and its end as a second of a clock that goes round.
constexpr int64_t kSecondsInARound = 1 << 14;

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

PathId find_path(const Paths& paths, Entry entry, PathName name) {
  const auto name_of = [&](PathId path) { return paths.source_of(path).name(); };
  if (!entry.is_list()) return !entry.empty() && name_of(entry.path()) == name ? entry.path() : kNoPath;
  const PathIds& all = paths[entry.list()].paths;
  const PathId* found = std::ranges::lower_bound(all, name, {}, name_of);
  return found != all.end() && name_of(*found) == name ? *found : kNoPath;
}

}  // namespace

// One peer's announcement or withdrawal of one route.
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
        own_(live_path(name)),
        other_(live_path(others_name_)) {}

  void announce(PathId path) {
    if (table_.paths[path].merit.long_lived_stale) return writer_.put(prefix_, name_, path);
    if (own_ == kNoPath && other_ != kNoPath) settle_withdrawal(1 - side_);
    const bool was_alone = counts(own_) ? !counts(other_) : is_in_doubt(own_);
    if (was_alone && !are_equal(own_, path)) note_that_other_lags();

    if (are_equal(path, other_)) {
      writer_.put(prefix_, name_, path);
      if (!counts(other_)) release_other();
    } else if (may_be_older()) {
      hold_back(name_, path, Reason::in_doubt);
    } else {
      const bool replaces_other = counts(other_) && are_equal(own_, other_);
      writer_.put(prefix_, name_, path);
      if (replaces_other) hold_back(others_name_, other_, Reason::replaced);
    }
  }

  void withdraw() {
    if (is_in_doubt(own_)) note_that_other_lags();
    if (own_ != kNoPath && counts(other_)) {
      ++pair_.note_paces(name_.rd).of[1 - side_].owed_withdrawals;
    } else if (counts(own_) && is_in_doubt(other_) && !lags(1 - side_)) {
      release_other();  // to be older, it would have had to miss a state
    } else if (counts(own_) && (other_ != kNoPath || !settle_withdrawal(side_))) {
      note_that_other_lags();
    }
    writer_.put(prefix_, name_, kNoPath);
  }

 private:
  // A stale path says nothing of its peer's pace.
  [[nodiscard]] PathId live_path(PathName name) const {
    const Paths& paths = table_.paths;
    const PathId path = find_path(paths, entry_, name);
    if (path == kNoPath || paths[path].merit.long_lived_stale) return kNoPath;
    return paths.source_of(path).generation == table_.peer(name.peer).in[prefix_.family()].generation
               ? path
               : kNoPath;
  }

  [[nodiscard]] bool counts(PathId path) const {
    return path != kNoPath && table_.paths[path].verdict.hold() == 0;
  }

  [[nodiscard]] bool is_in_doubt(PathId path) const {
    return path != kNoPath && reason_of(table_.paths[path].verdict.hold()) == Reason::in_doubt;
  }

  // Copies may have come by reflectors that each put their own address as the next hop.
  [[nodiscard]] bool are_equal(PathId a, PathId b) const {
    const Paths& paths = table_.paths;
    if (a == kNoPath || b == kNoPath || paths[a].received != paths[b].received) return false;
    const NextHop& first = paths.source_of(a).via.next_hop;
    const NextHop& second = paths.source_of(b).via.next_hop;
    return first == second || first.address != second.address;
  }

  [[nodiscard]] bool lags(size_t side) const {
    const Paces* paces = pair_.find_paces(name_.rd);
    return paces != nullptr && pair_.now_ < paces->of[side].lags_until;
  }

  // For an announcement that differs from the other's copy.
  [[nodiscard]] bool may_be_older() const {
    return counts(own_) ? lags(side_) && counts(other_) && are_equal(own_, other_)
                        : lags(side_) || counts(other_);
  }

  // If both lagged, each would wait for the other.
  void note_that_other_lags() {
    if (!lags(side_)) pair_.note_paces(name_.rd).of[1 - side_].lags_until = pair_.now_ + kLongestLag;
  }

  void release_other() { writer_.put(prefix_, others_name_, *import_anew(table_, prefix_, other_)); }

  // Returns whether that side owed one.
  bool settle_withdrawal(size_t side) {
    Paces* paces = pair_.find_paces(name_.rd);
    if (paces == nullptr || paces->of[side].owed_withdrawals == 0) return false;
    --paces->of[side].owed_withdrawals;
    return true;
  }

  void hold_back(PathName name, PathId path, Reason reason) {
    table_.spent += kHoldCost + table_.paths.imported_weight(path);
    const uint16_t hold = hold_for(reason, pair_.now_);
    writer_.put(prefix_, name, *table_.paths.held_back(path, hold));
    pair_.release_at_ = std::min(pair_.release_at_, end_of(hold, pair_.now_));
  }

  BorderPair& pair_;
  TableState& table_;
  RouteWriter& writer_;
  const Prefix& prefix_;
  PathName name_;
  size_t side_;
  PathName others_name_;
  Entry entry_;  // these three, as they were before the change
  PathId own_;
  PathId other_;
};

void BorderPair::put(TableState& table, RouteWriter& writer, const Prefix& prefix, PathName name,
                     PathId path) {
  table.spent += kComparisonCost;
  Change change(*this, table, writer, prefix, name);
  path != kNoPath ? change.announce(path) : change.withdraw();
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
  if (position_ || now < release_at_) return;
  position_ = Prefix{};
  release_at_ = kNever;
}

// The other has lost its session, so its own word is all that there is.
void BorderPair::release_all(size_t side) {
  for (auto& [rd, paces] : rds_) {
    paces.of[side] = {};
    paces.of[1 - side].owed_withdrawals = 0;
  }
  sides_[side].is_released = true;
  position_ = Prefix{};
}

void BorderPair::release_slice(TableState& table) {
  const Paths& paths = table.paths;
  std::vector<std::pair<Prefix, PathId>> due;
  Cost planned = 0;
  position_ = table.entries.visit(position_.value_or(Prefix{}), [&](const Prefix& prefix, uint64_t value) {
    if (planned >= kSliceCost) return false;
    paths.for_each_path(Entry(value), [&](PathId path) {
      planned += kVisitCost;
      table.spent += kVisitCost;
      const uint16_t hold = paths[path].verdict.hold();
      if (hold == 0) return;
      const PeerId peer = paths.source_of(path).peer;
      if (!has(peer)) return;
      if (const Time end = end_of(hold, now_);
          end > now_ && !sides_[peer == sides_[0].peer ? 0 : 1].is_released) {
        release_at_ = std::min(release_at_, end);
        return;
      }
      due.emplace_back(prefix, path);
      planned += kHoldCost + table.peer(peer).rules->policy.route_cost(paths.imported_weight(path));
    });
    return true;
  });
  RouteWriter writer(table);
  for (const auto& [prefix, path] : due) {
    const PathName name = paths.source_of(path).name();
    writer.put(prefix, name, *import_anew(table, prefix, path));
  }
  if (!position_) sides_[0].is_released = sides_[1].is_released = false;
}

}  // namespace perch::routing
