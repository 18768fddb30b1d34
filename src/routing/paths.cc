#include "routing/paths.h"

#include "config/asbrs.h"
#include "config/cost.h"
#include "routing/best_path.h"

namespace perch::routing {
namespace {

// Near what each takes, its place in the index included. They are fixed numbers so that all builds agree.
uint64_t cost(const Source& /*source*/) { return 96; }
uint64_t cost(const PackedAttributes& attributes) { return 48 + attributes.bytes().size(); }
uint64_t cost(const Edit& /*edit*/) { return 320; }
uint64_t cost(const Hops& hops) { return 36 + 28 * hops.size(); }
uint64_t cost(const Path& /*path*/) { return 56; }
uint64_t cost(const PathList& list) { return 56 + 4 * list.paths.size(); }

size_t heap_bytes(const Source& /*source*/) { return 0; }
size_t heap_bytes(const PackedAttributes& attributes) { return attributes.allocated_bytes(); }
size_t heap_bytes(const Edit& edit) { return config::allocated_bytes(edit.set); }
size_t heap_bytes(const Hops& hops) {
  return hops.capacity() > Hops().capacity() ? allocated_size_of(hops) : 0;
}
size_t heap_bytes(const Path& /*path*/) { return 0; }
size_t heap_bytes(const PathList& list) {
  return list.paths.capacity() > PathIds().capacity() ? allocated_size_of(list.paths) : 0;
}

// A route that came LLGR_STALE stays least preferred even if a policy takes the community off.
Merit edited(Merit merit, const config::Set& edit) {
  merit.local_pref = edit.local_pref.value_or(merit.local_pref);
  merit.med = edit.med.value_or(merit.med);
  merit.as_path_length = std::min<size_t>(merit.as_path_length + edit.prepend.size(), UINT16_MAX);
  merit.long_lived_stale |= std::ranges::count(edit.add_communities.standard, kLlgrStale) != 0;
  return merit;
}

bool is_own(const Source& source) { return source.via.next_hop.kind != NextHop::Kind::backbone; }
bool is_fresh(const Source& source) { return !source.forwarding_only; }

PathId best_among(const Paths& paths, const PathIds& all, bool (*counts)(const Source&)) {
  PathIds some;
  for (const PathId path : all) {
    if (counts(paths.source_of(path))) some.push_back(path);
  }
  return some.empty() ? kNoPath : choose(paths, some, 1).best;
}

// For a list whose best path leads to another PE.
void choose_own(const Paths& paths, PathList& list) {
  list.best_own = best_among(paths, list.paths, is_own);
  list.offers_own = false;
  if (list.best_own == kNoPath || is_fresh(paths.source_of(list.best))) return;
  const PathId offer = best_among(paths, list.paths, is_fresh);
  list.offers_own = offer != kNoPath && is_own(paths.source_of(offer));
  if (list.offers_own) list.best_own = offer;
}

const config::Set kNoEdit;

}  // namespace

Merit merit_of(const Attributes& received) {
  return {
      .local_pref = received.local_pref.value_or(kDefaultLocalPref),
      .med = received.med.value_or(0),
      .neighbour = received.as_path.neighbour(),
      .as_path_length = static_cast<uint16_t>(std::min<size_t>(received.as_path.length(), UINT16_MAX)),
      .origin = received.origin,
      .long_lived_stale = received.has(kLlgrStale),
  };
}

template <class Id, class T>
Held<Id> Paths::add(T value, auto&& complete) {
  return {*this, pool<Id>().intern(std::move(value), [&](T& added) {
            memory_bytes_ += cost(added);
            heap_bytes_ += heap_bytes(added);
            complete(added);
          })};
}

uint64_t Paths::pinned_bytes(PathId id) const { return id == kNoPath ? 0 : pinned_bytes((*this)[id]); }

uint64_t Paths::pinned_bytes(const Path& path) const {
  return cost(path) + cost((*this)[path.source]) + cost((*this)[path.received]);
}

void Paths::count_for_peer(const Path& path, int sign) {
  const PeerId peer = (*this)[path.source].peer;
  if (peer == kNoPeer) return;
  if (raw(peer) >= bytes_by_peer_.size()) bytes_by_peer_.resize(raw(peer) + 1);
  bytes_by_peer_[raw(peer)] += sign * static_cast<int64_t>(pinned_bytes(path));
}

Held<SourceId> Paths::intern(const Source& source) {
  return add<SourceId>(source, [](Source&) {});
}

Held<AttributesId> Paths::intern(PackedAttributes attributes) {
  return add<AttributesId>(std::move(attributes), [](PackedAttributes&) {});
}

Held<EditId> Paths::intern(Edit edit) {
  if (edit.set == kNoEdit) return {};
  return add<EditId>(std::move(edit), [](Edit&) {});
}

Held<PathId> Paths::intern(Path path, const Attributes& received) { return intern(path, merit_of(received)); }

Held<PathId> Paths::intern(Path path, const Merit& as_received) {
  return add<PathId>(path, [&](Path& added) {
    retain(added.source);
    retain(added.received);
    retain(added.edit);
    count_for_peer(added, 1);
    added.merit = added.edit == EditId{} ? as_received : edited(as_received, (*this)[added.edit].set);
  });
}

Held<PathId> Paths::held_back(PathId path, uint16_t hold) {
  if (hold == 0 || path == kNoPath) return this->hold(path);
  const Path& free = (*this)[path];
  if (hold >= Verdict::kFirstStandInHold) {
    if (!free.verdict.accepted()) return {};
    Source withdrawn = source_of(path);
    withdrawn.via.unusable = kStandInMark;
    const Held<SourceId> source = intern(withdrawn);
    return intern(Path{*source, free.received, free.edit, {free.verdict.kind, free.verdict.validity, hold}},
                  received(path));
  }
  return intern(
      Path{free.source, free.received, EditId{}, {Verdict::Kind::lost_next_hop, free.verdict.validity, hold}},
      received(path));
}

Held<ListId> Paths::intern(PathList list) {
  return add<ListId>(std::move(list), [&](PathList& added) {
    for (const PathId path : added.paths) retain(path);
    Choice choice = choose(*this, added.paths, added.max_paths);
    added.best = choice.best;
    if (!choice.hops.empty() && choice.hops.front().kind == NextHop::Kind::backbone) choose_own(*this, added);
    if (choice.hops.size() == 1) added.hops = (*this)[choice.best].hops();
    if (choice.hops.size() > 1)
      added.hops = HopsRef(add<HopsId>(std::move(choice.hops), [](Hops&) {}).leak());
  });
}

Held<Entry> Paths::entry_of(PathIds paths, uint8_t max_paths) {
  if (paths.empty()) return {};
  if (paths.size() == 1) return hold(entry_of(paths.front()));
  return {*this, entry_of(intern(PathList{std::move(paths), max_paths}).leak())};
}

// Only for the paths of other PEs, which are what makes a list long. One that loses to the best can matter in
// two ways: it shares the traffic, or its MED rules out a path that would otherwise win or share it.
bool Paths::keeps_choice(ListId id, PathId removed, PathId added, uint8_t max_paths) const {
  const PathList& list = (*this)[id];
  if (list.max_paths != max_paths || list.best == kNoPath || !is_fresh(source_of(list.best))) return false;
  const auto is_of_no_account = [&](PathId path) {
    if (path == kNoPath) return true;
    if (path == list.best || is_own(source_of(path))) return false;
    if (config::is_from_asbr(source_of(path).via.rd)) return false;  // it may be the backup
    const Choice duel = choose(*this, std::array{list.best, path}, max_paths);
    if (duel.best != list.best || duel.forwards[1] || duel.lost_at[1] == Step::distance) return false;
    if (duel.lost_at[1] < Step::med) return true;
    if (hops(list.hops).size() > 1) return false;
    const Merit& merit = (*this)[path].merit;
    return path != removed || std::ranges::none_of(list.paths, [&](PathId other) {
             return (*this)[other].merit.neighbour == merit.neighbour && (*this)[other].merit.med > merit.med;
           });
  };
  return is_of_no_account(added) && is_of_no_account(removed);
}

Held<Entry> Paths::entry_like(ListId model, PathIds paths) {
  PathList list = (*this)[model];
  list.paths = std::move(paths);
  list.carries_targets.reset();
  Held<ListId> id = add<ListId>(std::move(list), [&](PathList& added) {
    for (const PathId path : added.paths) retain(path);
    retain(added.hops.several());
  });
  return {*this, entry_of(std::move(id).leak())};
}

uint64_t Paths::allocated_bytes() const {
  return heap_bytes_ + std::apply([](const auto&... pool) { return (pool.allocated_bytes() + ...); }, pools_);
}

void Paths::uncount(const auto& value) {
  memory_bytes_ -= cost(value);
  heap_bytes_ -= heap_bytes(value);
}

void Paths::on_free(const Source& source) { uncount(source); }
void Paths::on_free(const PackedAttributes& attributes) { uncount(attributes); }
void Paths::on_free(const Edit& edit) { uncount(edit); }
void Paths::on_free(const Hops& hops) { uncount(hops); }

void Paths::on_free(const Path& path) {
  uncount(path);
  count_for_peer(path, -1);
  release(path.source);
  release(path.received);
  release(path.edit);
}

void Paths::on_free(const PathList& list) {
  uncount(list);
  for (const PathId path : list.paths) release(path);
  release(list.hops.several());
}

PathIds Paths::paths_of(Entry entry) const {
  PathIds paths;
  for_each_path(entry, [&](PathId path) { paths.push_back(path); });
  return paths;
}

const config::Set& Paths::edit_of(PathId path) const {
  const EditId edit = (*this)[path].edit;
  return edit == EditId{} ? kNoEdit : (*this)[edit].set;
}

Attributes Paths::received(PathId path) const {
  Attributes attributes;
  PERCH_CHECK((*this)[(*this)[path].received].unpack(attributes));
  return attributes;
}

Attributes Paths::imported(PathId path) const {
  Attributes attributes = received(path);
  if ((*this)[path].edit != EditId{}) attributes.apply(edit_of(path));
  return attributes;
}

// Each community of the edit is looked for among those received, which counts as more bytes.
size_t Paths::imported_weight(PathId path) const {
  const size_t received = (*this)[(*this)[path].received].bytes().size();
  if ((*this)[path].edit == EditId{}) return received;
  const config::Set& edit = edit_of(path);
  const size_t communities = edit.add_communities.count() + edit.remove_communities.count();
  return received + 4 * edit.prepend.size() + communities * (12 + received / 32);
}

PathId Paths::offer_of(Entry entry) const {
  if (entry.hops().empty()) return kNoPath;
  const PathId best = entry.is_list() ? (*this)[entry.list()].best : entry.path();
  const Source& source = source_of(best);
  if (!source.forwarding_only) return best;
  if (source.peer == kNoPeer || !entry.is_list()) return kNoPath;
  // Peers hear what they would if the withheld paths were not there.
  return best_among(*this, (*this)[entry.list()].paths, is_fresh);
}

void Paths::withhold_received() {
  pool<SourceId>().change_all([](Source& source) { source.forwarding_only |= source.peer != kNoPeer; });
  pool<ListId>().change_all([&](PathList& list) {
    if (list.offers_own) choose_own(*this, list);
  });
}

bool Paths::carries_all(Entry entry, std::span<const ExtendedCommunity> targets) {
  const auto has_targets = [&](PathId path) {
    // The core is sent only external customers' routes, so no other PE may reach it by way of us.
    if (config::is_from_asbr(source_of(path).via.rd)) return false;
    const PackedAttributes& attributes = (*this)[(*this)[path].received];
    return std::ranges::all_of(targets, [&](ExtendedCommunity target) { return attributes.has(target); });
  };
  if (!entry.is_list()) return has_targets(entry.path());

  if (!std::ranges::equal(targets, targets_)) {
    targets_.assign(targets.begin(), targets.end());
    pool<ListId>().change_all([](PathList& list) { list.carries_targets.reset(); });
  }
  const PathList& list = (*this)[entry.list()];
  if (list.carries_targets) return *list.carries_targets;
  const bool carries = std::ranges::all_of(hops(list.hops), [&](NextHop hop) {
    hop.is_backup = false;
    return has_targets(*std::ranges::find_if(list.paths, [&](PathId id) {
      return (*this)[id].verdict.accepted() && source_of(id).via.next_hop == hop;
    }));
  });
  pool<ListId>().change(entry.list(), [&](PathList& asked) { asked.carries_targets = carries; });
  return carries;
}

bool Paths::same_offer(PathId a, PathId b) const {
  if (a == b || a == kNoPath || b == kNoPath) return a == b;
  return (*this)[a].received == (*this)[b].received && (*this)[a].edit == (*this)[b].edit &&
         source_of(a).peer == source_of(b).peer && source_of(a).protocol == source_of(b).protocol;
}

bool Paths::dismantle() {
  return std::apply([](auto&... pool) { return (pool.dismantle() && ...); }, pools_);
}

}  // namespace perch::routing
