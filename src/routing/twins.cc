#include "routing/twins.h"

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

// The end of a hold is kept in sixteen bits, as a second of a clock that goes round. It is never zero.
constexpr int64_t kSecondsInARound = UINT16_MAX;

int64_t second_of(Time time) { return time.time_since_epoch() / 1s; }
uint16_t stamp_of(Time end) { return static_cast<uint16_t>(1 + second_of(end) % kSecondsInARound); }

// No later than `now` if it is over.
Time end_of(uint16_t stamp, Time now) {
  const seconds left((stamp - stamp_of(now) + kSecondsInARound) % kSecondsInARound);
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
class Twins::Change {
 public:
  Change(Twins& twins, TableState& table, RouteWriter& writer, const Prefix& prefix, PathName name)
      : twins_(twins),
        table_(table),
        writer_(writer),
        prefix_(prefix),
        name_(name),
        side_(name.peer == twins.sides_[0].peer ? 0 : 1),
        others_name_{twins.sides_[1 - side_].peer, name.rd},
        entry_(table.entries.get(prefix)),
        own_(live_path(name)),
        other_(live_path(others_name_)) {}

  void announce(PathId path) {
    if (table_.paths[path].merit.long_lived_stale) return writer_.put(prefix_, name_, path);
    if (own_ == kNoPath && other_ != kNoPath) settle_withdrawal(1 - side_);
    if (counts(own_) && !counts(other_) && !are_equal(own_, path)) note_that_other_lags();

    if (are_equal(path, other_)) {
      writer_.put(prefix_, name_, path);
      if (!counts(other_)) writer_.put(prefix_, others_name_, *import_anew(table_, prefix_, other_));
    } else if (may_be_older()) {
      hold_back(name_, path, kLongestDoubt);
    } else {
      const bool replaces_other = counts(other_) && are_equal(own_, other_);
      writer_.put(prefix_, name_, path);
      if (replaces_other) hold_back(others_name_, other_, kLongestLag);
    }
  }

  void withdraw() {
    if (own_ != kNoPath && counts(other_)) {
      ++twins_.note_paces(name_.rd).of[1 - side_].owed_withdrawals;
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

  [[nodiscard]] bool are_equal(PathId a, PathId b) const {
    const Paths& paths = table_.paths;
    return a != kNoPath && b != kNoPath && paths[a].received == paths[b].received &&
           paths.source_of(a).via.next_hop == paths.source_of(b).via.next_hop;
  }

  // For an announcement that differs from the other's copy.
  [[nodiscard]] bool may_be_older() const {
    const Paces* paces = twins_.find_paces(name_.rd);
    const bool lags = paces != nullptr && twins_.now_ < paces->of[side_].lags_until;
    return counts(own_) ? lags && counts(other_) && are_equal(own_, other_) : lags || counts(other_);
  }

  void note_that_other_lags() {
    twins_.note_paces(name_.rd).of[1 - side_].lags_until = twins_.now_ + kLongestLag;
  }

  // Returns whether that side owed one.
  bool settle_withdrawal(size_t side) {
    Paces* paces = twins_.find_paces(name_.rd);
    if (paces == nullptr || paces->of[side].owed_withdrawals == 0) return false;
    --paces->of[side].owed_withdrawals;
    return true;
  }

  void hold_back(PathName name, PathId path, seconds longest) {
    table_.spent += kHoldCost + table_.paths.imported_weight(path);
    const uint16_t stamp = stamp_of(twins_.now_ + longest);
    writer_.put(prefix_, name, *table_.paths.held_back(path, stamp));
    twins_.release_at_ = std::min(twins_.release_at_, end_of(stamp, twins_.now_));
  }

  Twins& twins_;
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

void Twins::put(TableState& table, RouteWriter& writer, const Prefix& prefix, PathName name, PathId path) {
  table.spent += kComparisonCost;
  Change change(*this, table, writer, prefix, name);
  path != kNoPath ? change.announce(path) : change.withdraw();
}

Twins::Paces* Twins::find_paces(config::RouteDistinguisher rd) {
  auto found = rds_.find(rd);
  if (found == rds_.end()) found = rds_.find(kOtherRds);
  return found != rds_.end() ? &found->second : nullptr;
}

Twins::Paces& Twins::note_paces(config::RouteDistinguisher rd) {
  Paces* found = find_paces(rd);
  Paces& paces = found != nullptr ? *found : rds_[rds_.size() < kMostRds ? rd : kOtherRds];
  paces.kept_until = now_ + kLongestLag;
  return paces;
}

void Twins::review(TableState& table, Time now, Peers peers) {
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

// Its twin has lost its session, so its own word is all that there is.
void Twins::release_all(size_t side) {
  for (auto& [rd, paces] : rds_) {
    paces.of[side] = {};
    paces.of[1 - side].owed_withdrawals = 0;
  }
  sides_[side].is_released = true;
  position_ = Prefix{};
}

void Twins::release_slice(TableState& table) {
  const Paths& paths = table.paths;
  std::vector<std::pair<Prefix, PathId>> due;
  Cost planned = 0;
  position_ = table.entries.visit(position_.value_or(Prefix{}), [&](const Prefix& prefix, uint64_t value) {
    if (planned >= kSliceCost) return false;
    paths.for_each_path(Entry(value), [&](PathId path) {
      planned += kVisitCost;
      table.spent += kVisitCost;
      const uint16_t stamp = paths[path].verdict.hold();
      if (stamp == 0) return;
      const PeerId peer = paths.source_of(path).peer;
      if (!has(peer)) return;
      if (const Time end = end_of(stamp, now_);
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
