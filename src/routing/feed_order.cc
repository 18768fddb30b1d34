#include "routing/feed_order.h"

#include <xxhash.h>

namespace perch::routing {

// XXH3 and not Abseil's hash, as it must be the same in every process.
uint32_t FeedOrder::bucket_of(const Paths& paths, PathId path) {
  const Bytes attributes = paths[paths[path].received].bytes();
  return XXH3_64bits(attributes.data(), attributes.size()) % kBuckets;
}

void FeedOrder::add(const Paths& paths, const PrefixMap::Slice& slice) {
  buckets_.resize(kBuckets);
  for (const auto& [prefix, value] : slice.items) {
    const Entry entry(value);
    entry.is_list() ? paths.prefetch(entry.list()) : paths.prefetch(entry.path());
  }
  std::vector<std::pair<const Prefix*, PathId>> offers;
  offers.reserve(slice.items.size());
  for (const auto& [prefix, value] : slice.items) {
    const PathId offer = paths.offer_of(Entry(value));
    if (offer == kNoPath || prefix.length == 0 || covers(prefix)) continue;
    paths.prefetch(paths[offer].received);
    offers.emplace_back(&prefix, offer);
  }
  for (const auto& [prefix, offer] : offers) {
    Bucket& bucket = buckets_[bucket_of(paths, offer)];
    bucket.emplace_hint(bucket.end(), *prefix, offer);
  }
  if (!slice.end || !covers(*slice.end)) next_ = slice.end;
}

void FeedOrder::move(const Paths& paths, const Prefix& prefix, PathId before, PathId after) {
  if (prefix.length == 0 || !covers(prefix)) return;
  if (before != kNoPath) buckets_[bucket_of(paths, before)].erase(prefix);
  if (after != kNoPath) buckets_[bucket_of(paths, after)].emplace(prefix, after);
}

void FeedOrder::retire() {
  std::ranges::move(buckets_, std::back_inserter(retired_));
  buckets_ = std::vector<Bucket>();
  next_ = Prefix{};
}

void FeedOrder::shed(size_t steps) {
  retired_.resize(retired_.size() - retired_.size() / steps);
  if (retired_.empty()) retired_.shrink_to_fit();
}

bool FeedOrder::dismantle() {
  if (!buckets_.empty()) retire();
  retired_.resize(retired_.size() - std::min<size_t>(retired_.size(), kBuckets / 64));
  return retired_.empty();
}

}  // namespace perch::routing
