#pragma once

// Keeps the cache of route_cache.h true. A customer is named by its VrfRecord.

#include "fib/trie_writer.h"

namespace perch::fib {

class RouteCacheWriter {
 public:
  // A small block has no cache.
  explicit RouteCacheWriter(Arena& arena);

  // A customer starts with nothing cached. Its MAC address places its entries, so no lane may be going by an
  // earlier one, nor by a later one before stop() has returned.
  // Call start() again when its table has changed size.
  void start(Ref vrf, size_t routes);
  void stop(Ref vrf);

  // Call these after a change to the trie, and before what it led to is retired.
  void forget_route(Ref vrf, const KeyPrefix& ipv4);
  void forget_pe(Ref vrf, Ipv4Address pe);

 private:
  void forget(const VrfRecord& vrf, uint32_t first_key, uint32_t keys);
  void renumber(Ref vrf);

  Arena& arena_;
  std::span<u64> slots_;
  absl::btree_set<Ref> started_;
  uint32_t last_id_ = 0;
};

}  // namespace perch::fib
