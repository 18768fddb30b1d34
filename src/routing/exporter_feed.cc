// The part of the Exporter that feeds a large table in the order of its attributes (feeds.h).

#include <absl/container/flat_hash_map.h>

#include "routing/backlog.h"
#include "routing/exporter.h"
#include "routing/stretches.h"

namespace perch::routing {
namespace {

constexpr size_t kFeedFrom = 512;  // a sweep takes as many at once, and packs them as well
constexpr size_t kFeedSlice = 1024;
constexpr Cost kBucketCost = 25;
constexpr size_t kFeedGroup = 128;  // prefixes whose paths are fetched together

}  // namespace

// Gathers prefixes into one announcement for each path, in the order in which the paths first appear.
class Exporter::Announcements {
 public:
  Announcements(const Paths& paths, size_t prefixes) : paths_(paths), places_(prefixes / 2) {
    changes_.reserve(prefixes / 2);
  }

  void add(const Prefix& prefix, PathId path) {
    const auto [place, is_new] =
        places_.try_emplace(uint64_t{raw(path)} << 1 | raw(prefix.family()), changes_.size());
    if (is_new) {
      changes_.push_back({.after = path, .family = prefix.family()});
      paths_.prefetch(path);
    }
    Change& change = changes_[place->second];
    change.prefixes.push_back(prefix.length);
    for (size_t i = 0; i < leading_bytes(prefix.length); ++i)
      change.prefixes.push_back(prefix.address.octets[i]);
    ++change.count;
  }

  void clear() {
    places_.erase(places_.begin(), places_.end());
    changes_.clear();
  }

  [[nodiscard]] const std::vector<Change>& changes() const { return changes_; }

 private:
  const Paths& paths_;
  absl::flat_hash_map<uint64_t, size_t> places_;
  std::vector<Change> changes_;
};

// The peer holds nothing, and is owed more than default routes.
bool Exporter::is_due_a_feed() const {
  const auto& stretches = out_.stretches;
  return table_.feeds_by_attributes && stretches.size() == 2 && !out_.has_begun() &&
         table_.entries.size() > kFeedFrom && std::max(out_.length_limit.ipv4, out_.length_limit.ipv6) > 1 &&
         backlog_.empty() && !table_.feeds.of.contains(id_);
}

void Exporter::turn_sweep_into_feed() {
  out_.cursor = table_.log.end();
  for (const Family family : kFamilies)
    sweep_prefix(first_prefix(family), Entry(table_.entries.get(first_prefix(family))));
  batcher_.regroup();
  advance_sweep(out_, std::nullopt);
  feed_ = &begin_feed(table_, id_);
}

// To split a bucket is to send its attributes twice, so it is done only for a huge one, or for a limit so low
// that it must be a pace.
void Exporter::feed(size_t limit) {
  if (!gather(table_)) return;
  limit = std::min(limit, kFeedSlice);
  most_at_once_ = most_prefixes_at_once();
  Announcements announcements(table_.paths, 2 * kFeedGroup);
  size_t taken = 0;
  const auto has_more_to_take = [&](size_t up_to) {
    return taken < up_to && feed_->next.bucket < FeedOrder::kBuckets;
  };
  // One group at least, or a backlog that never empties would keep the feed from ending.
  while (has_more_to_take(limit) && (taken == 0 || !should_stop())) {
    for (const size_t group_end = std::min(limit, taken + kFeedGroup); has_more_to_take(group_end);)
      taken += take_bucket(announcements, limit < kFeedSlice ? limit - taken : kFeedSlice);
    send_announcements(announcements.changes());
    announcements.clear();
  }
  if (!has_fed_all_buckets()) return;
  // The backlog may have prefixes that the peer has never been sent, and End-of-RIB must not pass them. So
  // the feed lasts until the backlog has been served once more from its start.
  out_.backlog_from = {};
  if (backlog_.empty()) end_feed(table_, id_);
}

bool Exporter::has_fed_all_buckets() const {
  return feed_ != nullptr && feed_->next.bucket == FeedOrder::kBuckets;
}

void Exporter::send_announcements(std::span<const Change> changes) {
  const Stretch& stretch = out_.stretches.front();
  for (const Change& change : changes) {
    table_.paths.prefetch(table_.paths[change.after].received);
    table_.renderings.prefetch(table_.paths, stretch, change.after);
  }
  for (const Change& change : changes) {
    if (must_stop() || !send_whole(change)) send_one_by_one(change, true);
  }
}

// Returns how many prefixes it has looked at.
size_t Exporter::take_bucket(Announcements& into, size_t limit) {
  Feed::Place& next = feed_->next;
  table_.spent += kBucketCost;
  size_t taken = 0;
  Feed::Place rest{next.bucket + 1};
  table_.feeds.order[next.bucket].for_each_from(next.prefix, [&](const Prefix& prefix, PathId offer) {
    if (taken == limit) {
      rest = {next.bucket, prefix};
      return false;
    }
    if (feed_->early.empty() || feed_->early.get(prefix) == 0) into.add(prefix, offer);
    ++taken;
    return true;
  });
  next = rest;
  return taken;
}

}  // namespace perch::routing
