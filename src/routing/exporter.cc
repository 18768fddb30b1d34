#include "routing/exporter.h"

#include <numeric>

#include "routing/backlog.h"
#include "routing/revision.h"
#include "routing/stretches.h"
#include "routing/upkeep.h"

namespace perch::routing {
namespace {

// Each keeps a pull to a few hundred microseconds.
constexpr size_t kLogSlice = 2048;  // prefixes, with each change counting as kChangeCost more
constexpr size_t kChangeCost = 4;
constexpr size_t kWalkSlice = 512;  // prefixes that are each rendered on their own

constexpr size_t kVpnTagBytes = 11;  // a label and an RD
constexpr Cost kReconcileCost = 60;

constexpr size_t kLead = 6;  // prefixes between the steps of prefetching

constexpr uint64_t kLeastChanges = 16;  // that are worth a pull of their own
constexpr Cost kComparedPeerCost = 10;
constexpr Cost kSharingPeerCost = 200;
constexpr size_t kSharedBytesForACost = 8;

bool reads_only_log(const Peer& peer) {
  return peer.out.stretches.size() == 1 && !peer.feeding && peer.backlog.empty();
}

// By PeerId. Split horizon makes those changes differ for each of these.
absl::InlinedVector<bool, 64> sources_of_changes(const TableState& table, uint64_t from, uint64_t to) {
  absl::InlinedVector<bool, 64> sources(table.peers.size());
  for (uint64_t number = from; number < to; ++number) {
    for (const PathId path : {table.log[number].before, table.log[number].after}) {
      const size_t source = raw(path != kNoPath ? table.paths.source_of(path).peer : kNoPeer);
      if (source < sources.size()) sources[source] = true;
    }
  }
  return sources;
}

}  // namespace

// Ahead of a sweep the peer has the view of an earlier config, which must not judge what a later one has
// brought: a tag, or a route that it would send under the old targets. So a path goes out there only if it is
// the present offer, and the latest view would send just the same. The withdrawal of a prefix never waits.
bool Exporter::awaits_sweep(const Prefix& prefix, PathId path) {
  const Stretch& held = stretch_of(prefix);
  const Stretch& due = out_.stretches.front();
  if (&held == &due || !held.view->families[prefix.family()] || seen_by(table_, id_, path) == kNoPath)
    return false;
  const Entry entry(table_.entries.get(prefix));
  if (!table_.paths.same_offer(path, table_.paths.offer_of(entry)) || awaits_import(prefix, entry))
    return true;
  if (held.view == due.view) return false;
  const Bytes earlier = attributes({held, path}, prefix);
  held_.assign(earlier.begin(), earlier.end());
  return text_of(held_) != text_of(attributes({due, path}, prefix));
}

// Nor may any view judge a path that a config has taken away, or tags otherwise.
bool Exporter::awaits_import(const Prefix& prefix, Entry entry) {
  return is_taking_away(table_) && (!table_.unwritten_routes.empty() || awaits_walk(table_, prefix, entry));
}

Exporter::Exporter(TableState& table, PeerId peer, Renderer render, BatchSink sink, PullLimit limit)
    : table_(table),
      id_(peer),
      out_(table.peer(peer).out),
      backlog_(table.peer(peer).backlog),
      feed_(feed_of(table, peer)),
      limit_(limit),
      read_until_(table.log.end()),
      stop_at_(table.spent + limit.cost),
      must_stop_at_(stop_at_ + limit.cost),
      render_(render),
      batcher_(sink, table.peer(peer).protocol == Protocol::ibgp ? kVpnTagBytes : 0) {}

void Exporter::run() {
  const size_t limit = std::max<size_t>(limit_.prefixes, 1);
  if (is_due_a_feed() && !is_taking_away(table_)) turn_sweep_into_feed();
  if (!is_walking()) out_.overtaken_by = 0;
  backlog_.empty() && !is_walk_overdue() ? read_log(limit) : spill_log();
  if (out_.cursor == table_.log.end() && !should_stop()) {
    size_t share = std::min(limit, kWalkSlice);
    if (out_.sweeping() && !backlog_.empty()) share = (share + 1) / 2;
    if (!backlog_.empty()) drain_backlog(share);
    // The backlog may hold only what waits for the sweep, and must not use up every pull.
    if (out_.sweeping() && !backlog_.empty() && must_stop()) sweep(1);
    while (out_.sweeping() && share > 0 && !must_stop()) share -= std::min(share, sweep(share));
    if (has_fed_all_buckets()) {
      if (backlog_.empty() || out_.backlog_from == Prefix{}) end_feed(table_, id_);
    } else if (feed_ != nullptr && !out_.sweeping() && !must_stop() && !is_taking_away(table_)) {
      feed(limit);
    }
  }
  if (out_.cursor >= out_.revised_at && backlog_.empty()) out_.backlog_laps_owed = 0;
  batcher_.finish();
}

void Exporter::run_for_all(Sharer share) {
  const Peer& first = table_.peer(id_);
  if (!reads_only_log(first)) return run();
  const uint64_t from = out_.cursor;
  const ByFamily<uint32_t> advertised = out_.advertised;
  const auto is_alike = [&](const Peer& peer) {
    return reads_only_log(peer) && peer.protocol == first.protocol &&
           peer.out.stretches[0].digest == out_.stretches[0].digest &&
           latest_view(peer.out) == latest_view(out_);
  };
  // Peers whose windows open at different times drift apart, so it stops where it meets one.
  table_.spent += kComparedPeerCost * table_.peers.size();
  for (const Peer& peer : table_.peers) {
    if (from + kLeastChanges <= peer.out.cursor && peer.out.cursor < read_until_ && is_alike(peer))
      read_until_ = peer.out.cursor;
  }
  run();
  if (!reads_only_log(first)) return;

  absl::InlinedVector<bool, 64> sources;
  for (size_t index = 0; index < table_.peers.size(); ++index) {
    Peer& peer = table_.peers[index];
    if (&peer == &first || peer.out.cursor != from || !is_alike(peer)) continue;
    if (sources.empty()) sources = sources_of_changes(table_, from, out_.cursor);
    if (sources[raw(id_)]) return;
    if (sources[index] || !share(PeerId(index))) continue;
    table_.spent += kSharingPeerCost + batcher_.bytes() / kSharedBytesForACost;
    peer.out.cursor = out_.cursor;
    peer.out.overtaken_by = 0;
    if (peer.out.cursor >= peer.out.revised_at) peer.out.backlog_laps_owed = 0;
    for (const Family family : kFamilies)
      peer.out.advertised[family] += out_.advertised[family] - advertised[family];
  }
}

// A peer that reads only as fast as changes come never gets to the end of the log, and so not to its sweep or
// feed. After two tables' worth, changes go by way of the backlog, which leaves half of each pull.
bool Exporter::is_walk_overdue() const { return out_.overtaken_by > 2 * table_.entries.size() + kLogSlice; }

size_t Exporter::most_prefixes_at_once() const {
  return limit_.cost / std::max<Cost>(out_.stretches.front().view->policy.prefix_cost(), 1);
}

void Exporter::read_log(size_t limit) {
  most_at_once_ = most_prefixes_at_once();
  size_t cost = 0;
  for (size_t prefixes = 0; prefixes < limit && cost < kLogSlice && out_.cursor < read_until_;) {
    const Change& change = table_.log[out_.cursor++];
    ++cost;
    if (!concerns(table_, id_, change)) continue;
    send_change(change);
    prefixes += change.count;
    if (is_walking()) out_.overtaken_by += change.count;
    cost += change.count + kChangeCost;
    // Once a prefix is in the backlog, its later changes must follow it there.
    if (should_stop() || !backlog_.empty()) return;
  }
}

void Exporter::send_change(const Change& change) {
  if (!out_.sweeping() && feed_ == nullptr && change.shortest > 0 && send_whole(change)) return;
  send_one_by_one(change, false);
}

// What does not fit this pull goes to the backlog.
void Exporter::send_one_by_one(const Change& change, bool is_from_feed) {
  change.for_each_prefix([&](const Prefix& prefix) {
    if (must_stop() || awaits_sweep(prefix, change.after)) return defer(table_, id_, prefix, change);
    const Stretch& stretch = stretch_of(prefix);
    const PathId held =
        is_from_feed ? kNoPath : overtake_feed(table_, id_, prefix, change.before, change.after);
    reconcile(prefix, {stretch, held}, {stretch, change.after}, false);
  });
  batcher_.regroup();
}

// Without unpacking its prefixes. False if the policy tells them apart, or if they may not all fit this pull.
bool Exporter::send_whole(const Change& change) {
  if (change.count > most_at_once_) return false;
  const auto before = attributes_of_all(change.before, change);
  if (!before) return false;
  held_.assign(before->begin(), before->end());
  const auto after = attributes_of_all(change.after, change);
  if (!after || (after->size() > Batcher::kLongAttributes && change.count > 1)) return false;
  if (count_if_news(change.family, *after, false, change.count)) {
    batcher_.add({change.family, *after, change.prefixes, change.count});
  }
  return true;
}

std::optional<Bytes> Exporter::attributes_of_all(PathId path, const Change& change) {
  const Stretch& stretch = out_.stretches.front();
  if (!stretch.view->families[change.family] || seen_by(table_, id_, path) == kNoPath) return Bytes();
  return table_.renderings.attributes_of_all(
      {table_.paths, stretch, path, change.family, render_, table_.spent}, change.prefixes);
}

void Exporter::spill_log() {
  for (size_t cost = 0; cost < kLogSlice && out_.cursor < table_.log.end() && !should_stop();) {
    cost += table_.log[out_.cursor].count + 1;
    spill(table_, id_);
  }
  // Changes can come just fast enough to use up every pull, and during a walk nothing makes them wait.
  if (is_walking() && out_.cursor == table_.log.end())
    stop_at_ = std::max(stop_at_, table_.spent + limit_.cost / 2);
}

void Exporter::drain_backlog(size_t limit) {
  const PrefixMap::Slice slice = backlog_.read(out_.backlog_from, std::nullopt, limit);
  out_.backlog_from = slice.end.value_or(Prefix{});
  const Cost halfway = std::midpoint(table_.spent, stop_at_);
  for (const auto& [prefix, value] : slice.items) {
    const bool is_half_spent = table_.spent >= halfway || batcher_.bytes() >= limit_.bytes / 2;
    if (prefix != slice.items.front().first && (is_walking() ? is_half_spent : should_stop())) {
      out_.backlog_from = prefix;
      break;
    }
    const Stretch& stretch = stretch_of(prefix);
    const PathId offer = table_.paths.offer_of(Entry(table_.entries.get(prefix)));
    if (awaits_sweep(prefix, offer)) continue;
    overtake_feed(table_, id_, prefix, kNoPath, offer);
    reconcile(prefix, {stretch, backlog_path(value)}, {stretch, offer}, false);
    take_from_backlog(table_, id_, prefix);
  }
  if (out_.backlog_from == Prefix{} && out_.backlog_laps_owed > 0) --out_.backlog_laps_owed;
  batcher_.regroup();
}

// Moves the border between the first two stretches forward, within one family. Returns the work done.
size_t Exporter::sweep(size_t limit) {
  const Stretch& due = out_.stretches[0];
  const Stretch& held = out_.stretches[1];
  if (held.sends_nothing() && is_taking_away(table_)) return limit;
  const Prefix from = held.start;
  const Family family = from.family();

  std::optional<Prefix> end;
  if (out_.stretches.size() > 2) end = out_.stretches[2].start;
  if (family == Family::ipv4 && (!end || end->family() != family)) end = first_prefix(Family::ipv6);

  size_t work = 1;
  if (held.resend[family] || held.view != due.view || is_taking_away(table_)) {
    // The table need not have a default route for the peer to be owed one.
    if (from.length == 0) {
      const Entry entry(table_.entries.get(from));
      if (awaits_import(from, entry)) return limit;
      sweep_prefix(from, entry);
    }
    if (std::max(length_limit(*held.view, family), length_limit(*due.view, family)) > 1) {
      work += sweep_range(from, end, limit);
    }
    batcher_.regroup();
  }
  advance_sweep(out_, end);
  return work;
}

// Brings `end` nearer if there is more than `limit` to do.
size_t Exporter::sweep_range(Prefix from, std::optional<Prefix>& end, size_t limit) {
  const PrefixMap::Slice behind = backlog_.read(from, end, limit);
  const PrefixMap::Slice slice = table_.entries.read(from, behind.end, limit);
  end = slice.end;
  table_.spent += kReconcileCost * (slice.items.size() + behind.items.size()) / 2;
  size_t done = 0;
  const auto take = [&](const Prefix& prefix, Entry entry) {
    if ((done++ > 0 && should_stop()) || awaits_import(prefix, entry)) {
      end = prefix;
      return false;
    }
    if (prefix.length > 0) sweep_prefix(prefix, entry);
    return true;
  };

  // The two are merged, as the backlog may have prefixes that the table has no longer.
  auto next_behind = behind.items.begin();
  const auto take_withdrawn = [&](const std::optional<Prefix>& until) {
    for (; next_behind != behind.items.end() && (!until || next_behind->first < *until); ++next_behind) {
      if (backlog_.get(next_behind->first) != 0 && !take(next_behind->first, Entry())) return false;
    }
    return true;
  };
  for (size_t index = 0; index < slice.items.size() + 2 * kLead; ++index) {
    prefetch(slice, index);
    if (index < 2 * kLead) continue;
    const auto& [prefix, value] = slice.items[index - 2 * kLead];
    if (!take_withdrawn(prefix) || !take(prefix, Entry(value))) return limit;
  }
  return take_withdrawn(slice.end) ? done : limit;
}

// Paths lie in the order in which they came, not in that of their prefixes. So a sweep would wait for memory
// three times a route: for its path, its rendering and its attributes. The last two are found by the first.
void Exporter::prefetch(const PrefixMap::Slice& slice, size_t index) const {
  const Paths& paths = table_.paths;
  if (index < slice.items.size()) {
    const Entry entry(slice.items[index].second);
    entry.is_list() ? paths.prefetch(entry.list()) : paths.prefetch(entry.path());
  }
  if (index < kLead || index - kLead >= slice.items.size()) return;
  const Entry entry(slice.items[index - kLead].second);
  const PathId path = entry.is_list() ? paths[entry.list()].best : entry.path();
  if (path == kNoPath) return;
  if (entry.is_list()) return paths.prefetch(path);
  paths.prefetch(paths[path].received);
  table_.renderings.prefetch(paths, out_.stretches.front(), path);
}

void Exporter::sweep_prefix(const Prefix& prefix, Entry entry) {
  const Stretch& held = out_.stretches[1];
  const PathId offer = table_.paths.offer_of(entry);
  const auto seen = backlog_.empty() ? std::nullopt : take_from_backlog(table_, id_, prefix);
  if (seen) overtake_feed(table_, id_, prefix, kNoPath, offer);
  if (feed_ != nullptr && !has_fed(table_, *feed_, prefix, offer)) return;
  reconcile(prefix, {held, seen ? **seen : offer}, {out_.stretches[0], offer}, held.resend[prefix.family()]);
}

void Exporter::reconcile(const Prefix& prefix, Sight held, Sight due, bool resend) {
  table_.spent += kReconcileCost;
  const Bytes before = attributes(held, prefix);
  held_.assign(before.begin(), before.end());
  const Bytes after = attributes(due, prefix);
  if (count_if_news(prefix.family(), after, resend, 1)) batcher_.add_in_any_order(prefix, after);
}

// Whether the peer must be sent `due` in place of `held_`. If so, the prefixes count as sent.
bool Exporter::count_if_news(Family family, Bytes due, bool resend, uint32_t prefixes) {
  if (text_of(due) == text_of(held_) && (due.empty() || !resend)) return false;
  if (held_.empty()) out_.advertised[family] += prefixes;
  if (due.empty()) out_.advertised[family] -= prefixes;
  return true;
}

Bytes Exporter::attributes(Sight sight, const Prefix& prefix) {
  const ExportView& view = *sight.stretch.view;
  const Family family = prefix.family();
  if (!view.families[family]) return {};
  if (prefix.length == 0 && view.default_originate) {
    return table_.renderings.originated_default(view, family, render_);
  }
  if (seen_by(table_, id_, sight.path) == kNoPath) return {};
  return table_.renderings.attributes(
      {table_.paths, sight.stretch, sight.path, family, render_, table_.spent}, prefix);
}

const Stretch& Exporter::stretch_of(const Prefix& prefix) const {
  size_t index = out_.stretches.size() - 1;
  while (index > 0 && prefix < out_.stretches[index].start) --index;
  return out_.stretches[index];
}

}  // namespace perch::routing
