#include "fib/route_cache_writer.h"

#include <bit>

#include "fib/route_cache.h"

namespace perch::fib {
namespace {

// A larger cache has more hits, but is itself too slow to read; see journal/route-cache.md.
constexpr size_t kMostSlots = 1 << 18;
constexpr size_t kBlockBytesForEachSlot = 16 * sizeof(CacheEntry);

// Its slots take a few microseconds to look through. A shorter one costs the customer all its entries.
constexpr uint32_t kShortestSought = 12;

constexpr uint32_t kLastId = (1 << CacheEntry::kIdBits) - 1;

}  // namespace

// The block is still all zeros.
RouteCacheWriter::RouteCacheWriter(Arena& arena) : arena_(arena) {
  const size_t slots = std::min(std::bit_floor(arena.size() / kBlockBytesForEachSlot), kMostSlots);
  if (slots < kLeastCacheSlots) return;
  Root& root = arena.at<Root>(0);
  root.route_cache = arena.allocate(slots * sizeof(CacheEntry));
  root.route_cache_mask = slots - 1;
  slots_ = {&arena.at<u64>(root.route_cache), slots};
}

// A table that is larger than the cache has a dense trie, which is no slower to read.
void RouteCacheWriter::start(Ref vrf, size_t routes) {
  if (slots_.empty()) return;
  const bool is_too_large = routes > slots_.size();
  Ref& core = arena_.at<Ref>(cache_slot(arena_.at<Root>(0), arena_.at<VrfRecord>(vrf).mac));
  const Ref circuit = core & ~kHasNoEntries;
  const Ref marked = circuit | (is_too_large ? kHasNoEntries : 0);
  if (core != marked && circuit != 0 && arena_.at<CircuitRecord>(circuit).vrf == vrf) publish(core, marked);
  if (is_too_large) return stop(vrf);
  if (started_.size() < kLastId / 2 && started_.insert(vrf).second) renumber(vrf);
}

void RouteCacheWriter::stop(Ref vrf) {
  if (started_.erase(vrf) == 0) return;
  publish(arena_.at<VrfRecord>(vrf).cache_id, 0);
  arena_.wait_for_lanes();
}

void RouteCacheWriter::forget_route(Ref vrf, const KeyPrefix& ipv4) {
  const VrfRecord& record = arena_.at<VrfRecord>(vrf);
  if (record.cache_id == 0) return;
  if (ipv4.length < kShortestSought) return renumber(vrf);
  forget(record, route_key(ipv4.key.high >> 32),
         1U << (kCachedLength - std::min(ipv4.length, kCachedLength)));
}

void RouteCacheWriter::forget_pe(Ref vrf, Ipv4Address pe) {
  const VrfRecord& record = arena_.at<VrfRecord>(vrf);
  if (record.cache_id != 0) forget(record, pe.value, 1);
}

// A reservation does not say whose it is.
void RouteCacheWriter::forget(const VrfRecord& vrf, uint32_t first_key, uint32_t keys) {
  __atomic_fetch_add(&arena_.at<Lane>(kLanesAt).sequence, 2, __ATOMIC_SEQ_CST);  // as a full barrier
  for (uint32_t i = 0; i < keys; ++i) {
    u64& slot = arena_.at<u64>(place_of(arena_, vrf, first_key + i).slot);
    const CacheEntry entry{once(slot)};
    if (entry.word != 0 && (entry.id() == 0 || entry.id() == vrf.cache_id)) publish(slot, 0);
  }
}

// Entries with an earlier id stay until they are replaced, so none is given out again before all are cleared.
void RouteCacheWriter::renumber(Ref vrf) {
  const auto set_id = [this](Ref of, uint32_t id) { publish(arena_.at<VrfRecord>(of).cache_id, id); };
  if (last_id_ != kLastId) return set_id(vrf, ++last_id_);
  for (const Ref each : started_) set_id(each, 0);
  arena_.wait_for_lanes();
  for (u64& slot : slots_) publish(slot, 0);
  last_id_ = 0;
  for (const Ref each : started_) set_id(each, ++last_id_);
}

}  // namespace perch::fib
