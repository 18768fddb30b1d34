#include "routing/feeds.h"

#include "routing/backlog.h"

namespace perch::routing {
namespace {

constexpr size_t kDropSlice = 512;
constexpr Cost kGatherCost = 200;        // of a prefix
constexpr size_t kShedSlice = 16 << 10;  // prefixes

bool has_passed(const Paths& paths, const Feed& feed, const Prefix& prefix, PathId path) {
  return prefix.length == 0 || path == kNoPath ||
         Feed::Place{FeedOrder::bucket_of(paths, path), prefix} < feed.next;
}

void set_early(TableState& table, PeerId peer, PrefixMap& early, const Prefix& prefix, bool wanted) {
  table.backlog_bytes -= early.allocated_bytes();
  if (wanted) {
    early.insert(prefix) = backlog_value(kNoPath);
    ++table.backlogs;
  } else {
    early.erase(prefix);
    --table.backlogs;
  }
  table.backlog_bytes += early.allocated_bytes();
  table.note_change({peer, true}, prefix, !wanted, wanted);
}

}  // namespace

Feed* feed_of(TableState& table, PeerId peer) {
  return table.peer(peer).feeding ? &table.feeds.of.at(peer) : nullptr;
}

Feed& begin_feed(TableState& table, PeerId peer) {
  table.peer(peer).feeding = true;
  return table.feeds.of[peer];
}

void end_feed(TableState& table, PeerId peer) {
  if (!std::exchange(table.peer(peer).feeding, false)) return;
  Feeds& feeds = table.feeds;
  if (feeds.of.at(peer).early.empty()) {
    feeds.of.erase(peer);
  } else {
    table.untidy = true;
  }
  if (std::ranges::any_of(table.peers, &Peer::feeding)) return;
  feeds.gathered = Prefix{};
  feeds.order.retire();
  feeds.steps_to_shed = 1 + table.entries.size() / kShedSlice;
  table.untidy = true;
}

bool gather(TableState& table) {
  Feeds& feeds = table.feeds;
  if (!feeds.gathered) return true;
  const PrefixMap::Slice slice = table.entries.read(*feeds.gathered, std::nullopt, FeedOrder::kSlice);
  feeds.order.add(table.paths, slice);
  feeds.gathered = slice.end;
  table.spent += kGatherCost * slice.items.size();
  return false;
}

bool has_fed(const TableState& table, const Feed& feed, const Prefix& prefix, PathId path) {
  return has_passed(table.paths, feed, prefix, path) || feed.early.get(prefix) != 0;
}

PathId overtake_feed(TableState& table, PeerId peer, const Prefix& prefix, PathId before, PathId after) {
  Feed* feed = feed_of(table, peer);
  if (feed == nullptr) return before;
  const bool was_early = feed->early.get(prefix) != 0;
  const bool is_early = !has_passed(table.paths, *feed, prefix, after);
  if (is_early != was_early) set_early(table, peer, feed->early, prefix, is_early);
  return was_early || has_passed(table.paths, *feed, prefix, before) ? before : kNoPath;
}

void tidy_feeds(TableState& table) {
  Feeds& feeds = table.feeds;
  if (feeds.steps_to_shed > 0) feeds.order.shed(feeds.steps_to_shed--);
  if (feeds.steps_to_shed > 0) table.untidy = true;
  const auto ended =
      std::ranges::find_if(feeds.of, [&](auto& each) { return !table.peer(each.first).feeding; });
  if (ended == feeds.of.end()) return;
  PrefixMap& early = ended->second.early;
  for (const auto& [prefix, value] : early.read({}, std::nullopt, kDropSlice).items)
    set_early(table, ended->first, early, prefix, false);
  if (early.empty()) feeds.of.erase(ended);
  table.untidy = true;
}

}  // namespace perch::routing
