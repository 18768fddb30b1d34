#pragma once

// A table's prefixes, dealt into buckets by their best path's attributes. It exists only while a peer is
// being fed (see feeds.h).
//
// It is built a slice at a time, in the order of prefixes, and then kept exact. So what a bucket holds
// follows from the routes alone, and a copy builds its own.

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>
#include <boost/endian/arithmetic.hpp>

#include "routing/paths.h"
#include "routing/prefix_map.h"

namespace perch::routing {

class FeedOrder {
 public:
  static constexpr uint32_t kBuckets = 4096;
  static constexpr size_t kSlice = 2048;
  static constexpr size_t kPrefixBytes = 30;  // of IPv6, with its share of a B-tree's nodes

  // Prefixes in order, each with its offer. One of IPv4 takes 9 bytes, where a Prefix and a PathId take 24.
  class Bucket {
   public:
    bool insert(const Prefix& prefix, PathId offer);  // quickest at the end
    size_t erase(const Prefix& prefix);
    void erase_last(size_t prefixes);
    [[nodiscard]] size_t size() const { return ipv4_.size() + ipv6_.size(); }

    // Calls `visit(prefix, offer)` until it returns false.
    void for_each_from(const Prefix& first, absl::FunctionRef<bool(const Prefix&, PathId)> visit) const;

   private:
    absl::btree_map<boost::endian::little_uint40_t, boost::endian::little_uint32_t> ipv4_;
    absl::btree_map<Prefix, PathId> ipv6_;
  };

  static uint32_t bucket_of(const Paths& paths, PathId path);

  // The first prefix that it does not cover, if any.
  [[nodiscard]] const std::optional<Prefix>& next() const { return next_; }
  [[nodiscard]] bool covers(const Prefix& prefix) const { return !next_ || prefix < *next_; }

  // The slice of routes must not start beyond next().
  void add(const Paths& paths, const PrefixMap::Slice& slice);

  void on_change(const Paths& paths, const Prefix& prefix, PathId before, PathId after) {
    if (!buckets_.empty() && before != after) [[unlikely]]
      move(paths, prefix, before, after);
  }

  // Once it covers everything. Default routes are left out.
  const Bucket& operator[](uint32_t bucket) const { return buckets_[bucket]; }

  [[nodiscard]] size_t allocated_bytes() const;

  // Starts afresh. What it held is freed by shed(), in so many more steps.
  void retire();
  void shed(size_t steps);
  bool dismantle();

 private:
  void move(const Paths& paths, const Prefix& prefix, PathId before, PathId after);
  void free_retired(size_t prefixes);

  std::vector<Bucket> buckets_;
  std::vector<Bucket> retired_;
  size_t prefixes_ = 0;  // in buckets_
  size_t retired_prefixes_ = 0;
  std::optional<Prefix> next_ = Prefix{};
};

}  // namespace perch::routing
