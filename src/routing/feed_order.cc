#include "routing/feed_order.h"

#include <xxhash.h>

namespace perch::routing {

// XXH3 and not Abseil's hash, as it must be the same in every process.
uint32_t FeedOrder::bucket_of(const Paths& paths, PathId path) {
  const Bytes attributes = paths[paths[path].received].bytes();
  constexpr size_t kHashedBytes = 256;  // so that long attributes take no longer
  return XXH3_64bits_withSeed(attributes.data(), std::min(attributes.size(), kHashedBytes),
                              attributes.size()) %
         kBuckets;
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
  prefixes_ += offers.size();
  if (!slice.end || !covers(*slice.end)) next_ = slice.end;
}

void FeedOrder::move(const Paths& paths, const Prefix& prefix, PathId before, PathId after) {
  if (prefix.length == 0 || !covers(prefix)) return;
  if (before != kNoPath) prefixes_ -= buckets_[bucket_of(paths, before)].erase(prefix);
  if (after != kNoPath) prefixes_ += buckets_[bucket_of(paths, after)].emplace(prefix, after).second ? 1 : 0;
}

size_t FeedOrder::allocated_bytes() const {
  return kPrefixBytes * (prefixes_ + retired_prefixes_) + allocated_size_of(buckets_) +
         allocated_size_of(retired_);
}

void FeedOrder::retire() {
  retired_prefixes_ += std::exchange(prefixes_, 0);
  std::ranges::move(buckets_, std::back_inserter(retired_));
  buckets_ = std::vector<Bucket>();
  next_ = Prefix{};
}

void FeedOrder::shed(size_t steps) { free_retired((retired_prefixes_ + steps - 1) / steps); }

bool FeedOrder::dismantle() {
  if (!buckets_.empty()) retire();
  free_retired(8 * kSlice);
  return retired_.empty();
}

// One bucket may hold the whole table.
void FeedOrder::free_retired(size_t prefixes) {
  for (; !retired_.empty() && retired_.back().size() <= prefixes; retired_.pop_back()) {
    prefixes -= retired_.back().size();
    retired_prefixes_ -= retired_.back().size();
  }
  if (retired_.empty()) return retired_.shrink_to_fit();
  Bucket& bucket = retired_.back();
  bucket.erase(std::prev(bucket.end(), static_cast<ptrdiff_t>(prefixes)), bucket.end());
  retired_prefixes_ -= prefixes;
}

}  // namespace perch::routing
