#include "routing/exporter.h"

#include "routing/backlog.h"
#include "routing/stretches.h"

namespace perch::routing {
namespace {

// Each keeps a pull to a few hundred microseconds.
constexpr size_t kLogSlice = 2048;  // prefixes, with each change counting as kChangeCost more
constexpr size_t kChangeCost = 4;
constexpr size_t kWalkSlice = 512;  // prefixes that are each rendered on their own

}  // namespace

Exporter::Exporter(TableState& table, PeerId peer, Renderer render, BatchSink sink)
    : table_(table),
      id_(peer),
      out_(table.peer(peer).out),
      backlog_(table.peer(peer).backlog),
      render_(render),
      batcher_(sink) {}

void Exporter::run(size_t limit) {
  limit = std::max<size_t>(limit, 1);
  const bool walks = out_.sweeping() || !backlog_.empty();
  table_.renderings.expect(table_.log.size() + (walks ? table_.entries.size() / 4 : 0));

  backlog_.empty() ? read_log(limit) : spill_log();
  if (out_.cursor == table_.log.end()) {
    size_t share = std::min(limit, kWalkSlice);
    if (out_.sweeping() && !backlog_.empty()) share = (share + 1) / 2;
    if (!backlog_.empty()) drain_backlog(share);
    while (out_.sweeping() && share > 0) share -= std::min(share, sweep(share));
  }
  batcher_.finish();
}

void Exporter::read_log(size_t limit) {
  size_t cost = 0;
  for (size_t prefixes = 0; prefixes < limit && cost < kLogSlice && out_.cursor < table_.log.end();) {
    const Change& change = table_.log[out_.cursor++];
    ++cost;
    if (!concerns(table_, id_, change)) continue;
    send_change(change);
    prefixes += change.count;
    cost += change.count + kChangeCost;
  }
}

void Exporter::send_change(const Change& change) {
  prefixes_.clear();
  change.for_each_prefix([&](const Prefix& prefix) { prefixes_.push_back(prefix); });
  if (!is_uniform(change)) {
    for (const Prefix& prefix : prefixes_) {
      const Stretch& stretch = stretch_of(prefix);
      reconcile(prefix, {stretch, change.before}, {stretch, change.after}, false);
    }
    return batcher_.regroup();
  }
  const Stretch& stretch = out_.stretches.front();
  const auto news =
      difference(prefixes_.front(), {stretch, change.before}, {stretch, change.after}, false, change.count);
  if (news) batcher_.add(prefixes_, *news);
}

// Whether what holds for one of its prefixes holds for all.
bool Exporter::is_uniform(const Change& change) {
  const auto alike = [&](PathId path) {
    const RenderCache::Lookup lookup{table_.paths, out_.stretches.front(), path, change.family, render_};
    return path == kNoPath || table_.renderings.treats_alike(lookup, prefixes_);
  };
  return !out_.sweeping() && change.shortest > 0 && alike(change.before) && alike(change.after);
}

void Exporter::spill_log() {
  for (size_t cost = 0; cost < kLogSlice && out_.cursor < table_.log.end();) {
    cost += table_.log[out_.cursor].count + 1;
    spill(table_, id_);
  }
}

void Exporter::drain_backlog(size_t limit) {
  const PrefixMap::Slice slice = backlog_.read(out_.backlog_from, std::nullopt, limit);
  out_.backlog_from = slice.end.value_or(Prefix{});
  for (const auto& [prefix, value] : slice.items) {
    const Stretch& stretch = stretch_of(prefix);
    const PathId offer = table_.paths.offer_of(Entry(table_.entries.get(prefix)));
    reconcile(prefix, {stretch, backlog_path(value)}, {stretch, offer}, false);
    take_from_backlog(table_, id_, prefix);
  }
  batcher_.regroup();
}

// Moves the border between the first two stretches forward, within one family. Returns the work done.
size_t Exporter::sweep(size_t limit) {
  const Stretch& due = out_.stretches[0];
  const Stretch& held = out_.stretches[1];
  const Prefix from = held.start;
  const Family family = from.family();

  std::optional<Prefix> end;
  if (out_.stretches.size() > 2) end = out_.stretches[2].start;
  if (family == Family::ipv4 && (!end || end->family() != family)) end = first_prefix(Family::ipv6);

  size_t work = 1;
  if (held.resend[family] || held.view != due.view) {
    // The table need not have a default route for the peer to be owed one.
    if (from.length == 0) sweep_prefix(from, Entry(table_.entries.get(from)));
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
  for (const auto& [prefix, value] : slice.items) {
    if (prefix.length > 0) sweep_prefix(prefix, Entry(value));
  }
  // What is still in the backlog is not in the table any more.
  for (const auto& [prefix, value] : behind.items) {
    if ((!end || prefix < *end) && backlog_.get(prefix) != 0) sweep_prefix(prefix, Entry());
  }
  return slice.items.size() + behind.items.size();
}

void Exporter::sweep_prefix(const Prefix& prefix, Entry entry) {
  const Stretch& held = out_.stretches[1];
  const PathId offer = table_.paths.offer_of(entry);
  const auto seen = backlog_.empty() ? std::nullopt : take_from_backlog(table_, id_, prefix);
  reconcile(prefix, {held, seen ? **seen : offer}, {out_.stretches[0], offer}, held.resend[prefix.family()]);
}

void Exporter::reconcile(const Prefix& prefix, Sight held, Sight due, bool resend) {
  if (const auto news = difference(prefix, held, due, resend, 1)) batcher_.add_in_any_order(prefix, *news);
}

// The attributes to announce, empty ones to withdraw, or nothing. It counts `prefixes` as sent.
std::optional<Bytes> Exporter::difference(const Prefix& prefix, Sight held, Sight due, bool resend,
                                          uint32_t prefixes) {
  const Bytes before = attributes(held, prefix);
  held_.assign(before.begin(), before.end());
  const Bytes after = attributes(due, prefix);
  if (text_of(after) == text_of(held_) && (after.empty() || !resend)) return std::nullopt;
  if (held_.empty()) out_.advertised[prefix.family()] += prefixes;
  if (after.empty()) out_.advertised[prefix.family()] -= prefixes;
  return after;
}

Bytes Exporter::attributes(Sight sight, const Prefix& prefix) {
  const ExportView& view = *sight.stretch.view;
  const Family family = prefix.family();
  if (!view.families[family]) return {};
  if (prefix.length == 0 && view.default_originate) {
    return table_.renderings.originated_default(view, family, render_);
  }
  if (seen_by(table_, id_, sight.path) == kNoPath) return {};
  return table_.renderings.attributes({table_.paths, sight.stretch, sight.path, family, render_}, prefix);
}

const Stretch& Exporter::stretch_of(const Prefix& prefix) const {
  size_t index = out_.stretches.size() - 1;
  while (index > 0 && prefix < out_.stretches[index].start) --index;
  return out_.stretches[index];
}

}  // namespace perch::routing
