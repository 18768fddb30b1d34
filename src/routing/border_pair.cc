#include "routing/border_pair.h"

#include "base/random.h"
#include "base/retention.h"
#include "routing/best_path.h"
#include "routing/route_writer.h"
#include "routing/upkeep.h"

namespace perch::routing {
namespace {

using std::chrono::seconds;

// So long is a border taken to be behind, and a copy held back that nobody would miss. A stand-in was alive
// when that hold began, so it too keeps promise 4.
constexpr seconds kLongestLag = retention::kWholeOffer;
// A copy that is better than what is in use waits for no longer than it takes to find a session dead.
constexpr seconds kLongestDoubt = 10s;
constexpr seconds kWalkIntervalInARevisit = 1s;

// They are saved in one step. All further RDs share one entry, which makes a peer lag in more of them.
constexpr size_t kMostRds = 1024;
constexpr config::RouteDistinguisher kOtherRds{UINT64_MAX};
constexpr size_t kMostListed = 8192;          // these too are saved in one step
constexpr size_t kMostQueuedBytes = 4 << 20;  // and these, which are a million /24s, as plain bytes
constexpr size_t kMostPinged = 256;           // and these are pinged in one
constexpr int kPingsInADoubt = 5;

constexpr Cost kSliceCost = 200 * kMicrosecond;
constexpr Cost kVisitCost = 20;
constexpr Cost kComparisonCost = 60;
constexpr Cost kHoldCost = 300;

// The first two holds are long. A replaced copy has not changed since the other did.
enum class Reason : uint8_t { unconfirmed, replaced, in_doubt, stands_in };

// A hold has sixteen bits: two for its reason, and its end as a second of a clock that goes round.
constexpr int64_t kSecondsInARound = 1 << 14;
static_assert(raw(Reason::stands_in) * kSecondsInARound == Verdict::kFirstStandInHold);

int64_t second_of(Time time) { return time.time_since_epoch() / 1s; }
Reason reason_of(uint16_t hold) { return Reason(hold / kSecondsInARound); }

uint16_t hold_for(Reason reason, Time now) {
  const Time end = now + (reason == Reason::in_doubt ? kLongestDoubt : kLongestLag);
  const int64_t hold = raw(reason) * kSecondsInARound + second_of(end) % kSecondsInARound;
  return static_cast<uint16_t>(std::max<int64_t>(hold, 1));
}

// No later than `now` if it is over.
Time end_of(uint16_t hold, Time now) {
  const seconds left((hold - second_of(now)) & (kSecondsInARound - 1));
  return left <= retention::kPromise ? Time(seconds(second_of(now)) + left) : now;
}

// Such a copy speaks of the way by which it came, as when one border's reflector is drained (RFC 8326).
bool is_last_resort(const Paths& paths, PathId path) {
  return paths[path].merit.long_lived_stale ||
         (paths[path].verdict.accepted() && paths[path].merit.local_pref == 0);
}

// For a reason other than the tie-breaks. Both must be free of any hold.
bool is_better(const Paths& paths, PathId path, PathId than) {
  if (path == kNoPath) return false;
  const Choice duel = choose(paths, std::array{path, than}, 1);
  return duel.best == path && duel.lost_at[1] < Step::router_id;
}

// A reflector's policy often sets LOCAL_PREF, which then tells of the way and not of the route.
bool are_same_but_for_preference(TableState& table, PathId a, PathId b) {
  const Paths& paths = table.paths;
  if (paths[a].received == paths[b].received) return true;
  table.spent += kHoldCost + paths.imported_weight(a) + paths.imported_weight(b);
  Attributes attributes = paths.received(a);
  const Attributes others = paths.received(b);
  attributes.local_pref = others.local_pref;
  return attributes == others;
}

// The same in every copy.
size_t bit_of(const Prefix& prefix) {
  uint64_t hash = prefix.length;
  for (const uint8_t byte : prefix.address.bytes()) hash = hash * 257 + byte;
  return mix(hash) % 64;
}

bool has_current_routes(TableState& table, PeerId peer) {
  return peer != kNoPeer &&
         table.peer(peer).in.ipv4.current.received + table.peer(peer).in.ipv6.current.received != 0;
}

// A queued prefix is its leading bytes and then its length, to which this is added for IPv4.
constexpr uint8_t kIpv4Mark = 129;

size_t bytes_of_length(uint8_t length) { return (length + 7U) / 8; }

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
        side_(border_pair.side_of(name.peer)),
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
    const bool is_news = !are_equal(own_, path);
    if (is_overtaken(own_) && (!is_news || other_ == kNoPath)) {
      if (is_news && pace_of(side_).owed_withdrawals != 0)
        pair_.note_paces(name_.rd).of[side_].is_mixed = true;
      return put_own(*marked(path, true));
    }
    const bool may_match = may_match_other(path);
    const bool is_match = may_match && (hop_of(path) == hop_of(other_) || !doubts_next_hops(is_news));

    if (is_orphan(other_, own_)) settle(1 - side_, &Pace::is_mixed);
    const bool other_was_first = may_match && may_be_newer(other_);
    if (is_news && leaves_unshared_state(path) && !other_was_first) note_that_other_lags();

    if (is_match) {
      put_own(path);
      is_held(other_) ? release_other() : mark_other(false);
    } else {
      may_lead(path) ? lead(path, is_news, may_match) : follow(path, may_match);
    }
  }

  void withdraw() {
    if (stands_in(own_stored_)) return;
    note_withdrawal();
    if (counts(own_) && is_held(other_)) return put_own(*with_hold(own_, new_hold(Reason::stands_in)));
    put_own(kNoPath);
    drop_others_stand_in();
  }

  // Whether the copy that it waited for, or stood in for, has become of no use since.
  [[nodiscard]] bool is_hold_needless() const {
    if (stands_in(own_stored_)) return !is_held(other_);
    if (!is_held(own_)) return false;
    if (!is_other_in_use()) return !is_in_doubt(own_);
    return table_.paths[other_stored_].verdict.kind == Verdict::Kind::silent_next_hop &&
           hop_of(own_).address != hop_of(other_stored_).address;
  }

  [[nodiscard]] Time hold_ends_at(PathId path, uint16_t hold) const {
    const bool leads_elsewhere = reason_of(hold) == Reason::stands_in && other_stored_ != kNoPath &&
                                 hop_of(path).address != hop_of(other_stored_).address;
    return pair_.end_of_hold(side_, hold,
                             leads_elsewhere ? std::optional(hop_of(path).address.v4()) : std::nullopt);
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

  [[nodiscard]] bool is_stale_and_usable(PathId path) const {
    if (path == kNoPath || !table_.paths[path].verdict.accepted()) return false;
    const Source& source = table_.paths.source_of(path);
    const Inbound& in = table_.peer(source.peer).in[prefix_.family()];
    return source.generation != in.generation && source.generation >= in.flush_below;
  }

  [[nodiscard]] uint16_t hold_of(PathId path) const {
    return path != kNoPath ? table_.paths[path].verdict.hold() : 0;
  }
  [[nodiscard]] uint16_t new_hold(Reason reason) const { return hold_for(reason, pair_.now_); }

  [[nodiscard]] bool counts(PathId path) const { return path != kNoPath && hold_of(path) == 0; }
  [[nodiscard]] bool stands_in(PathId path) const { return reason_of(hold_of(path)) == Reason::stands_in; }
  [[nodiscard]] bool is_held(PathId path) const { return hold_of(path) != 0 && !stands_in(path); }
  [[nodiscard]] bool is_in_doubt(PathId path) const { return reason_of(hold_of(path)) == Reason::in_doubt; }
  [[nodiscard]] bool is_other_in_use() const { return counts(other_) || stands_in(other_stored_); }
  [[nodiscard]] bool may_be_newer(PathId path) const {
    return is_held(path) && reason_of(hold_of(path)) != Reason::replaced;
  }
  [[nodiscard]] bool is_overtaken(PathId path) const {
    return counts(path) && table_.paths.source_of(path).distance == kOvertakenMark;
  }
  // The other border has withdrawn the route first.
  [[nodiscard]] bool is_orphan(PathId path, PathId twin) const {
    return twin == kNoPath && is_overtaken(path);
  }

  [[nodiscard]] const NextHop& hop_of(PathId path) const { return table_.paths.source_of(path).via.next_hop; }

  // Copies may have come by reflectors that each put their own address as the next hop.
  [[nodiscard]] bool are_hops_alike(PathId a, PathId b) const {
    return hop_of(a) == hop_of(b) || hop_of(a).address != hop_of(b).address;
  }

  [[nodiscard]] bool are_alike(PathId a, PathId b) const {
    return a != kNoPath && b != kNoPath && table_.paths[a].received == table_.paths[b].received &&
           are_hops_alike(a, b);
  }

  [[nodiscard]] bool are_equal(PathId a, PathId b) const { return are_alike(a, b) && hop_of(a) == hop_of(b); }

  // If its own next hop changes, that is not a reflector's but a PE's. If nothing but its own preference
  // does, that is news.
  [[nodiscard]] bool may_match_other(PathId path) const {
    if (other_ == kNoPath) return false;
    const PathId last = stands_in(own_stored_) ? own_stored_ : own_;
    const bool has_moved = last != kNoPath && hop_of(last).address != hop_of(path).address;
    if (has_moved ? hop_of(path) != hop_of(other_) : !are_hops_alike(path, other_)) return false;
    if (table_.paths[path].received == table_.paths[other_].received) return true;
    return !are_alike(own_, other_) && are_same_but_for_preference(table_, path, other_) &&
           (own_ == kNoPath || !are_same_but_for_preference(table_, path, own_));
  }

  // One that the other has not had. Bad news counts only when it is undone, as a reflector may give it for
  // good.
  [[nodiscard]] bool leaves_unshared_state(PathId path) const {
    if (!counts(own_)) return may_be_newer(own_);
    return !is_overtaken(own_) && (!counts(other_) || (is_overtaken(other_) && are_alike(path, other_)));
  }

  // While one is behind, its next hop may be a PE that the route has left.
  [[nodiscard]] bool doubts_next_hops(bool is_news) const {
    if (stands_in(own_stored_) || (!is_news && counts(own_) && counts(other_))) return false;
    return lags(0) || lags(1) || (own_ == kNoPath && (waits() || is_overtaken(other_)));
  }

  [[nodiscard]] Pace pace_of(size_t side) const {
    const Paces* paces = pair_.find_paces(name_.rd);
    return paces != nullptr ? paces->of[side] : Pace{};
  }

  [[nodiscard]] bool lags(size_t side) const { return pair_.now_ < pace_of(side).lags_until; }

  // Whether a new route of this border may be one that the other has withdrawn.
  [[nodiscard]] bool waits() const {
    return lags(side_) || pair_.now_ < pace_of(side_).echoes_until || pace_of(1 - side_).has_paid;
  }

  // Then what it says next is newer than anything that has been in use.
  [[nodiscard]] bool was_last_in_use() const {
    return (pair_.find_paces(name_.rd)->last_in_use >> bit_of(prefix_) & 1) == side_;
  }

  void note_last_in_use(size_t side) {
    uint64_t& bits = pair_.note_paces(name_.rd).last_in_use;
    bits = (bits & ~(uint64_t{1} << bit_of(prefix_))) | uint64_t{side} << bit_of(prefix_);
  }

  // For an announcement that differs from the other's copy.
  [[nodiscard]] bool may_lead(PathId path) const {
    if (stands_in(own_stored_)) return true;
    if (counts(other_)) {
      if (is_overtaken(own_)) return !lags(side_) && is_better(table_.paths, path, other_);
      return counts(own_) && !(lags(side_) && are_alike(own_, other_));
    }
    if (counts(own_)) return true;
    if (stands_in(other_stored_)) return false;
    // A route that is still in use cannot come back, and the stale copies may go before a hold would end.
    if (is_stale_and_usable(own_stored_) || is_stale_and_usable(other_stored_)) return true;
    return !waits() || (is_in_doubt(other_) && was_last_in_use());
  }

  void lead(PathId path, bool is_news, bool may_match) {
    const bool replaces_other =
        counts(other_) && (are_alike(own_, other_) || is_overtaken(own_) || is_overtaken(other_));
    put_own(path);
    if (replaces_other) {
      if (is_better(table_.paths, other_, path)) return mark_other(true);
      put_other(
          *with_hold(*marked(other_, false), new_hold(may_match ? Reason::in_doubt : Reason::replaced)));
    } else if (is_news && is_held(other_)) {
      const bool is_missed =
          may_match || is_better(table_.paths, *import_anew(table_, prefix_, other_), path);
      put_other(*with_hold(other_, new_hold(is_missed ? Reason::in_doubt : Reason::unconfirmed)));
    } else {
      drop_others_stand_in();
    }
  }

  void follow(PathId path, bool may_match) {
    const bool is_missed = may_match || !is_other_in_use() || is_better(table_.paths, path, other_stored_);
    const Reason reason = is_missed ? Reason::in_doubt : Reason::unconfirmed;
    // Or a route that keeps changing would wait for ever.
    const bool keeps_hold = is_held(own_) && reason_of(hold_of(own_)) == reason;
    put_own(*with_hold(path, keeps_hold ? hold_of(own_) : new_hold(reason)));
    is_in_doubt(other_) ? release_other() : mark_other(false);
  }

  void note_withdrawal() {
    const bool is_one_whole = pair_.has_lost_a_peer(0) != pair_.has_lost_a_peer(1);
    const size_t trusted = is_one_whole && pair_.has_lost_a_peer(side_) ? 1 - side_ : side_;
    if (is_one_whole && own_ != kNoPath && other_ == kNoPath) note_echoes_of(1 - trusted);
    if (may_be_newer(own_)) note_that_other_lags();
    if (!counts(own_)) return;
    if (counts(other_)) {
      if (is_overtaken(own_)) return;
      Pace& debtor = pair_.note_paces(name_.rd).of[1 - side_];
      if (debtor.owed_withdrawals++ == 0) debtor.owes_until = pair_.now_ + kLongestLag;
      return mark_other(true);
    }
    note_last_in_use(is_orphan(own_, other_) ? trusted : side_);
    if (is_orphan(own_, other_) && settle(side_, &Pace::has_paid)) return;
    note_echoes_of(1 - side_);
    if (!is_overtaken(own_) && !may_be_newer(other_)) note_that_other_lags();
  }

  // If both lagged, each would wait for the other.
  void note_that_other_lags() {
    if (!lags(side_)) pair_.note_paces(name_.rd).of[1 - side_].lags_until = pair_.now_ + kLongestLag;
  }

  void note_echoes_of(size_t side) {
    pair_.note_paces(name_.rd).of[side].echoes_until = pair_.now_ + kLongestLag;
  }

  // One of that side's orphans is none any more. Returns whether it was still owed.
  bool settle(size_t side, bool Pace::*how) {
    if (pace_of(side).owed_withdrawals == 0) return false;
    Pace& pace = pair_.find_paces(name_.rd)->of[side];
    pace.*how = true;
    if (pace.has_paid && pace.is_mixed) note_echoes_of(1 - side);
    if (--pace.owed_withdrawals == 0) pace.forget_debts();
    return true;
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

  Held<PathId> marked(PathId path, bool is_marked) {
    Paths& paths = table_.paths;
    if (is_overtaken(path) == is_marked) return paths.hold(path);
    table_.spent += kHoldCost + paths.imported_weight(path);
    Source source = paths.source_of(path);
    source.distance = is_marked ? kOvertakenMark : 0;
    const Held<SourceId> interned = paths.intern(source);
    Path copy = paths[path];
    copy.source = *interned;
    return copy.edit == EditId{} ? paths.intern(copy, copy.merit) : paths.intern(copy, paths.received(path));
  }

  void mark_other(bool is_marked) {
    if (is_overtaken(other_) == is_marked) return;
    const Held<PathId> path = marked(other_, is_marked);
    put_other(other_ = other_stored_ = *path);
  }

  Held<PathId> with_hold(PathId path, uint16_t hold) {
    table_.spent += kHoldCost + table_.paths.imported_weight(path);
    pair_.list(prefix_, hold_ends_at(path, hold));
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
  Entry entry_;  // these five, as they were before the change, but for the other's mark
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

void BorderPair::note_lost_peer(PeerId border) {
  if (!has(border)) return;
  sides_[side_of(border)].lacks_a_peer_until = now_ + kLongestLag;
  give_up_queue();
  if (may_have_holds()) release_at_ = now_;
}

// The withdrawals of a border that has lost a peer are unlikely to be the route's own. And a route may have
// been withdrawn because its PE has died, so one that keeps packets from another PE must show that it lives.
Time BorderPair::end_of_hold(size_t side, uint16_t hold, std::optional<Ipv4Address> pe) {
  const Time whole = end_of(hold, now_);
  const Time cut_short = whole - (kLongestLag - kLongestDoubt);
  if (reason_of(hold) == Reason::stands_in && has_lost_a_peer(side)) return cut_short;
  if (!pe) return whole;
  if (pinged_.size() >= kMostPinged && !pinged_.contains(*pe)) return cut_short;
  PingedPe& pinged = pinged_[*pe];
  const Time end = std::clamp(pinged.trusted_until, cut_short, whole);
  pinged.kept_until = std::max(pinged.kept_until, end + kLongestDoubt);
  return end;
}

std::vector<Ipv4Address> BorderPair::take_pes_to_ping(Time now) {
  std::erase_if(pinged_, [&](const auto& each) { return each.second.kept_until <= now; });
  ping_at_ = now + kLongestDoubt / kPingsInADoubt;
  std::vector<Ipv4Address> pes;
  for (const auto& [pe, unused] : pinged_) pes.push_back(pe);
  return pes;
}

void BorderPair::note_answer(Time now, Ipv4Address pe) {
  if (const auto found = pinged_.find(pe); found != pinged_.end())
    found->second.trusted_until = now + kLongestDoubt;
}

Time BorderPair::deadline() const {
  const Time news_until = std::max(sides_[0].news_until, sides_[1].news_until);
  return std::min(release_at_, now_ < news_until ? news_until : kNever);
}

bool BorderPair::outvote_stale(PeerId peer) {
  if (!has(peer)) return true;
  const size_t side = side_of(peer);
  if (sides_[side].behind_in.contains(kOtherRds)) return true;
  const bool spares_news = now_ < sides_[side].news_until;
  if (!lost_ || lost_->peer() != peer)
    lost_.emplace(peer, sides_[1 - side].peer, sides_[side].behind_in, spares_news);
  if (lost_->spares_news() && !spares_news) lost_->end_news();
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

// A debt also ends, as an orphan can go in ways that nobody counts, such as by a new import target.
void BorderPair::expire_paces() {
  for (auto& [rd, paces] : rds_) {
    for (const size_t side : {0, 1}) {
      Pace& debtor = paces.of[side];
      if (now_ < debtor.owes_until) continue;
      if (debtor.has_paid) paces.of[1 - side].echoes_until = paces.kept_until = now_ + kLongestLag;
      debtor.forget_debts();
    }
  }
  std::erase_if(rds_, [&](const auto& entry) { return entry.second.kept_until <= now_; });
}

void BorderPair::review(TableState& table, Time now, Peers peers) {
  if (second_of(std::exchange(now_, now)) != second_of(now)) expire_paces();
  for (size_t side = 0; side < sides_.size(); ++side) {
    const uint32_t generation = peers[side] != kNoPeer ? table.peer(peers[side]).in.ipv4.generation : 0;
    if (sides_[side].peer == peers[side] && sides_[side].generation == generation) continue;
    sides_[side].peer = peers[side];
    sides_[side].generation = generation;
    release_all(1 - side);
    // What the other has sent lately may be held up, as by the very fault that has cost us this one.
    sides_[side].news_until = has_current_routes(table, peers[1 - side]) ? now + kLongestDoubt : Time{};
    sides_[1 - side].news_until = {};
  }
  if (!position_ && now >= release_at_) {
    start_walk();
    release_at_ = kNever;
    // Never later than the queue's next, and soon if some are due, for release 0.2.1 goes by this alone.
    if (const auto next = queued_.upper_bound(now); next != queued_.end()) release_at_ = next->first;
    if (has_due_in_queue()) release_at_ = std::min(release_at_, now + 1s);
  }
  // A revisit may filter the copy for which another is held back.
  const bool is_revisiting = (table.upkeep && table.upkeep->thorough) || table.revalidation.position;
  if (!is_revisiting || !may_have_holds()) return;
  give_up_queue();
  release_at_ = std::min(release_at_, now + kWalkIntervalInARevisit);
}

// The other has lost its session, so its own word is all that there is.
void BorderPair::release_all(size_t side) {
  lost_.reset();
  sides_[1 - side].behind_in.clear();
  for (auto& [rd, paces] : rds_) {
    // Withdrawals that came of a lost peer say nothing of the routes.
    if (const Pace& lost = paces.of[1 - side];
        (lost.owed_withdrawals != 0 && !has_lost_a_peer(side)) || now_ < lost.lags_until)
      sides_[1 - side].behind_in.insert(rd);
    paces.of[side] = {};
    paces.of[1 - side].forget_debts();
  }
  sides_[side].is_released = true;
  give_up_queue();
  start_walk();
}

void BorderPair::start_walk() {
  position_ = Prefix{};
  has_overflowed_ = false;
  if (are_all_listed_) return;
  held_.clear();
  queued_.clear();
  queued_bytes_ = 0;
}

void BorderPair::list(const Prefix& prefix, Time hold_ends_at) {
  release_at_ = std::min(release_at_, hold_ends_at);
  if (held_.size() < kMostListed) {
    held_.insert(prefix);
    return;
  }
  if (held_.contains(prefix)) return;
  if (queued_bytes_ >= kMostQueuedBytes) {
    are_all_listed_ = false;
    has_overflowed_ = true;
    return;
  }
  const Bytes leading = prefix.address.bytes().first(bytes_of_length(prefix.length));
  Buffer& packed = queued_[hold_ends_at];
  append(packed, leading);
  packed.push_back(static_cast<uint8_t>(prefix.length + (prefix.family() == Family::ipv4 ? kIpv4Mark : 0)));
  queued_bytes_ += leading.size() + 1;
}

// Holds may end before their time, so the next walk must see each.
void BorderPair::give_up_queue() {
  if (queued_.empty()) return;
  are_all_listed_ = false;
  has_overflowed_ = true;
}

// The bytes may be a damaged copy's, which must still give some prefix.
Prefix BorderPair::take_from_queue() {
  Buffer& packed = queued_.begin()->second;
  const uint8_t mark = packed.empty() ? 0 : packed.back();
  const Family family = mark >= kIpv4Mark ? Family::ipv4 : Family::ipv6;
  const uint8_t length = family == Family::ipv4 ? static_cast<uint8_t>(std::min(mark - kIpv4Mark, 32)) : mark;
  const size_t taken = std::min(packed.size(), bytes_of_length(length) + 1);
  const Prefix prefix{IpAddress::from(family, Bytes(packed).last(taken)), length};
  packed.resize(packed.size() - taken);
  queued_bytes_ -= std::min<uint64_t>(queued_bytes_, taken);
  if (packed.empty()) queued_.erase(queued_.begin());
  return prefix.network();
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
  if (!position_ && !has_due_in_queue()) return;
  const Paths& paths = table.paths;
  RouteWriter writer(table);
  std::vector<std::pair<Prefix, PathName>> due;
  Cost planned = 0;
  const auto visit = [&](const Prefix& prefix, uint64_t value) {
    if (planned >= kSliceCost) return false;
    Time first_end = kNever;
    paths.for_each_path(Entry(value), [&](PathId path) {
      planned += kVisitCost;
      table.spent += kVisitCost;
      const uint16_t hold = paths[path].verdict.hold();
      if (hold == 0) return;
      const PathName name = paths.source_of(path).name();
      if (!has(name.peer)) return;
      planned += kComparisonCost;
      table.spent += kComparisonCost;
      const Change change(*this, table, writer, prefix, name);
      if (const Time end = change.hold_ends_at(path, hold);
          end > now_ && !sides_[side_of(name.peer)].is_released && !change.is_hold_needless()) {
        first_end = std::min(first_end, end);
        return;
      }
      due.emplace_back(prefix, name);
      planned += kHoldCost + table.peer(name.peer).rules->policy.route_cost(paths.imported_weight(path));
    });
    if (first_end != kNever) list(prefix, first_end);
    return true;
  };
  const bool is_walking = position_.has_value();
  while (has_due_in_queue() && planned < (is_walking ? kSliceCost / 2 : kSliceCost)) {
    const Prefix prefix = take_from_queue();
    visit(prefix, table.entries.get(prefix));
    planned += kHoldCost;
    table.spent += kHoldCost;
  }
  if (is_walking && are_all_listed_) {
    auto next = held_.lower_bound(*position_);
    while (next != held_.end() && visit(*next, table.entries.get(*next))) {
      planned += kHoldCost;
      table.spent += kHoldCost;
      const Prefix prefix = *next++;
      unlist_if_free(table, prefix);
    }
    position_ = next != held_.end() ? std::optional(*next) : std::nullopt;
  } else if (is_walking) {
    position_ = table.entries.visit(*position_, visit);
  }
  for (const auto& [prefix, name] : due) {
    Change(*this, table, writer, prefix, name).end_hold();
    unlist_if_free(table, prefix);
  }
  if (!is_walking || position_) return;
  sides_[0].is_released = sides_[1].is_released = false;
  are_all_listed_ = !has_overflowed_;
}

}  // namespace perch::routing
