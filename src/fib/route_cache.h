#pragma once

// A cache of what the tries have answered: the route of an IPv4 /24, and the record of a PE.
//
// An entry is one word. Its place follows from the frame alone, so a lane can load it before it knows whose
// frame that is; see fetch_ahead.h. It holds all of its key that the place does not, and its customer's
// `cache_id`, so it is never taken for another.
//
// Whatever reads an entry as an answer, fills it or clears it takes its place from the customer's own record,
// by place_of(). A place from anything else could be one that the writer does not clear, or another key's.
//
// Lanes fill the cache, and the writer empties it (route_cache_writer.h). A lane reserves the slot before it
// walks the trie, and fills it only if the reservation still stands. The writer changes the trie before it
// looks at the slot. So either the lane walks the new trie, or its answer is cleared.

#include "fib/packet.h"

namespace perch::fib {

// From the top: the id, the mark of its key, the prefix's length, and the value in units of 16 bytes.
struct CacheEntry {
  static constexpr u32 kIdBits = 18;
  static constexpr u32 kMarkBits = 16;
  static constexpr u32 kLengthBits = 5;
  static constexpr u32 kValueBits = 25;
  static constexpr u32 kMarkAt = kLengthBits + kValueBits;
  static_assert(kIdBits + kMarkBits + kMarkAt == 64);

  u64 word;

  static constexpr CacheEntry of(u32 id, u32 mark, Match match) {
    return {(u64{id} << kMarkBits | mark) << kMarkAt | (match.length & 31) << kValueBits | match.value / 16};
  }
  static constexpr CacheEntry reserved_by(u32 lane) { return {lane + 1}; }

  [[nodiscard]] PERCH_FIB_INLINE u32 id() const { return word >> (kMarkAt + kMarkBits); }
  [[nodiscard]] PERCH_FIB_INLINE u32 mark() const { return static_cast<u16>(word >> kMarkAt); }
  // With no value, the trie must be asked.
  [[nodiscard]] PERCH_FIB_INLINE Match match() const {
    return {static_cast<u32>(word & ((1U << kValueBits) - 1)) * 16,
            static_cast<u32>(word >> kValueBits & 31)};
  }
};

// A /24 is keyed by its number, and a PE by its address, so a PE in 0.0.0.0/8 has no key.
inline constexpr u32 kCachedLength = 24;
PERCH_FIB_INLINE u32 route_key(u32 address) { return address >> (32 - kCachedLength); }
PERCH_FIB_INLINE bool is_pe_key(u32 key) { return key >> kCachedLength != 0; }

// Keys that differ only in their low half have slots in a row, and never the same.
inline constexpr u32 kLeastCacheSlots = 1 << (32 - CacheEntry::kMarkBits);
struct CachePlace {
  Ref slot;
  u32 mark;
};
PERCH_FIB_INLINE CachePlace cache_place(const Root& root, u64 own_mac, u32 key) {
  constexpr u64 kOdd = 0x9e3779b97f4a7c15;
  const u32 high = key / kLeastCacheSlots;
  const u32 first = (own_mac << 16 | high) * kOdd >> 40;
  return {static_cast<Ref>(root.route_cache + ((first + key) & root.route_cache_mask) * sizeof(CacheEntry)),
          high ^ static_cast<u32>(own_mac * kOdd >> 48)};
}

template <class Memory>
PERCH_FIB_INLINE CachePlace place_of(const Memory& memory, const VrfRecord& vrf, u32 key) {
  return cache_place(memory.template at<Root>(0), once(vrf.mac), key);
}

// Added to the Ref in the cache_slot() of a customer's core circuit, as a hint that it has no entries.
inline constexpr Ref kHasNoEntries = 1;

// Whether that trie has a prefix that is longer than /24 in the address's /24.
template <class Memory>
PERCH_FIB_INLINE bool has_longer_prefixes(const Memory& memory, Ref root, Key address) {
  Walk walk = Walk::from(root, address, kKeyBits);
  for (u32 level = 0; level < kCachedLength / 8 && walk.link != 0 && walk.depth < kCachedLength / 8;
       ++level) {
    if ((walk.link & kIsPath) != 0) {
      const Path& path = memory.template at<Path>(node_of(walk.link));
      if (path.length >= kCachedLength + path.is_leaf)
        return agree(address, path.key, mask_of(kCachedLength));
    }
    walk.step(memory);
  }
  return walk.link != 0;
}

// Asks the trie whose root is at `trie`, for a lane that has not found the key under `id`. A kernel program
// overloads this.
template <class Memory>
PERCH_FIB_INLINE Match fill_cache(const Memory& memory, const Packet& p, Ref trie, u32 key, u32 id) {
  const CachePlace place = place_of(memory, memory.template at<VrfRecord>(p.vrf), key);
  u64& slot = memory.template at<u64>(place.slot);
  const u64 reserved = CacheEntry::reserved_by(p.lane).word;
  __atomic_exchange_n(&slot, reserved, __ATOMIC_SEQ_CST);
  const Ref root = once(memory.template at<Ref>(trie));
  const Key address = is_pe_key(key) ? ipv4_key(key) : p.destination;
  const Match match = longest_match(memory, root, address, kKeyBits);
  const bool holds_for_key =
      is_pe_key(key) || (match.length <= kCachedLength && !has_longer_prefixes(memory, root, address));
  const bool fits = match.value / 16 >> CacheEntry::kValueBits == 0;
  __sync_val_compare_and_swap(&slot, reserved,
                              CacheEntry::of(id, place.mark, holds_for_key && fits ? match : Match{}).word);
  return match;
}

// No value means that the caller must ask the trie. One miss in four fills the slot, so that a scan takes
// few from keys that are in use, and lanes seldom fight over one.
template <class Memory>
PERCH_FIB_INLINE Match find_cached(const Memory& memory, const Packet& p, Ref trie, u32 key) {
  const VrfRecord& vrf = memory.template at<VrfRecord>(p.vrf);
  const u32 id = once(vrf.cache_id);
  if (id == 0) return {};
  const CachePlace place = place_of(memory, vrf, key);
  const CacheEntry entry{once(memory.template at<u64>(place.slot))};
  if (entry.id() == id && entry.mark() == place.mark) return entry.match();
  return scramble(p.now + key) >> 62 == 0 ? fill_cache(memory, p, trie, key, id) : Match{};
}

}  // namespace perch::fib
