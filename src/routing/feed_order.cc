#include "routing/feed_order.h"

#include <xxhash.h>

namespace perch::routing {
namespace {

// In the order of the prefixes.
uint64_t pack_ipv4(const Prefix& prefix) { return uint64_t{prefix.address.v4().value} << 8 | prefix.length; }
Prefix unpack_ipv4(uint64_t packed) {
  return {IpAddress::from({static_cast<uint32_t>(packed >> 8)}), static_cast<uint8_t>(packed)};
}

}  // namespace

bool FeedOrder::Bucket::insert(const Prefix& prefix, PathId offer) {
  const size_t before = size();
  if (prefix.family() == Family::ipv4) {
    ipv4_.emplace_hint(ipv4_.end(), pack_ipv4(prefix), raw(offer));
  } else {
    ipv6_.emplace_hint(ipv6_.end(), prefix, offer);
  }
  return size() != before;
}

size_t FeedOrder::Bucket::erase(const Prefix& prefix) {
  return prefix.family() == Family::ipv4 ? ipv4_.erase(pack_ipv4(prefix)) : ipv6_.erase(prefix);
}

void FeedOrder::Bucket::erase_last(size_t prefixes) {
  const auto erase_from = [&prefixes](auto& map) {
    const size_t count = std::min<size_t>(prefixes, map.size());
    map.erase(std::prev(map.end(), static_cast<ptrdiff_t>(count)), map.end());
    prefixes -= count;
  };
  erase_from(ipv6_);
  erase_from(ipv4_);
}

void FeedOrder::Bucket::for_each_from(const Prefix& first,
                                      absl::FunctionRef<bool(const Prefix&, PathId)> visit) const {
  auto packed = first.family() == Family::ipv4 ? ipv4_.lower_bound(pack_ipv4(first)) : ipv4_.end();
  for (; packed != ipv4_.end(); ++packed) {
    if (!visit(unpack_ipv4(packed->first), PathId{packed->second.value()})) return;
  }
  for (auto item = ipv6_.lower_bound(first); item != ipv6_.end(); ++item) {
    if (!visit(item->first, item->second)) return;
  }
}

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
  for (const auto& [prefix, offer] : offers) buckets_[bucket_of(paths, offer)].insert(*prefix, offer);
  prefixes_ += offers.size();
  if (!slice.end || !covers(*slice.end)) next_ = slice.end;
}

void FeedOrder::move(const Paths& paths, const Prefix& prefix, PathId before, PathId after) {
  if (prefix.length == 0 || !covers(prefix)) return;
  if (before != kNoPath) prefixes_ -= buckets_[bucket_of(paths, before)].erase(prefix);
  if (after != kNoPath) prefixes_ += buckets_[bucket_of(paths, after)].insert(prefix, after) ? 1 : 0;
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
  retired_.back().erase_last(prefixes);
  retired_prefixes_ -= prefixes;
}

}  // namespace perch::routing
