#pragma once

// The one search structure of the tables: a longest-prefix match over keys of up to 128 bits, a byte at a
// time.
//
// A prefix is stored once, in the branch of its last byte, and is never copied to the nodes below it. So a
// change rewrites one node, even if it is of a default route. A subtree with a single prefix, or a chain of
// single children, is one small Path, which keeps sparse and IPv6 tables compact.

#include "fib/layout.h"

namespace perch::fib {

// A link is the Ref of a node, with these flags.
inline constexpr Ref kIsPath = 1;
inline constexpr Ref kIsCovered = 2;  // the branch that holds the link has a prefix for all below it
PERCH_FIB_INLINE Ref node_of(Ref link) { return link & ~Ref{15}; }

// Bits 0 to 255 say which children it has. Bit 256 + (1 << n) + (byte >> (8 - n)) stands for the prefix that
// ends n bits into the branch's byte. A word follows the branch for each bit that is set: a link, or a value.
struct Branch {
  static constexpr u32 kWords = 12;
  static constexpr u32 kPrefixBits = 256;

  u16 set_before[kWords];
  u64 bits[kWords];
};

struct Path {
  Key key;
  u32 length;
  u32 is_leaf;
  Ref next;  // a leaf's value, or else the branch for the byte after `length`
};

struct Match {
  u32 value;  // zero if there is none
  u32 length;
};

inline constexpr u32 kKeyBits = 128;

PERCH_FIB_INLINE u32 byte_of(Key key, u32 depth) {
  return (depth < 8 ? key.high : key.low) >> (56 - 8 * (depth & 7)) & 0xff;
}

PERCH_FIB_INLINE Key mask_of(u32 length) {
  if (length < 64) return {~(~u64{0} >> length), 0};
  return {~u64{0}, length < kKeyBits ? ~(~u64{0} >> (length & 63)) : ~u64{0}};
}

PERCH_FIB_INLINE bool agree(Key a, Key b, Key mask) {
  return (((a.high ^ b.high) & mask.high) | ((a.low ^ b.low) & mask.low)) == 0;
}

PERCH_FIB_INLINE bool starts_with(Key key, const Path& path) {
  if (path.length < 64) return (key.high ^ path.key.high) >> 1 >> (63 - path.length) == 0;
  return agree(key, path.key, mask_of(path.length));
}

// Starts the cache misses for those bytes all at once. BPF has no instruction for that, but a load will do.
// User space overlaps the misses of many packets instead; see batch.h.
template <u32 kBytes, class Memory>
PERCH_FIB_INLINE void fetch_early([[maybe_unused]] const Memory& memory, [[maybe_unused]] Ref ref) {
#ifdef __bpf__
  const auto& bytes = memory.template at<u8[kBytes]>(ref);
  for (u32 at = 0; at < kBytes; at += 64) once(bytes[at]);
#endif
}

template <class Memory>
PERCH_FIB_INLINE u64 word_with(const Memory& memory, Ref branch, u32 bit) {
  return memory.template at<u64>(branch + __builtin_offsetof(Branch, bits) + bit / 64 * sizeof(u64));
}

template <class Memory>
PERCH_FIB_INLINE bool has_bit(const Memory& memory, Ref branch, u32 bit) {
  return (word_with(memory, branch, bit) >> (bit & 63) & 1) != 0;
}

// Where that bit's word is, or would be.
template <class Memory>
PERCH_FIB_INLINE Ref slot_of(const Memory& memory, Ref branch, u32 bit) {
  const u64 earlier = word_with(memory, branch, bit) & ((u64{1} << (bit & 63)) - 1);
  const u32 rank = memory.template at<u16>(branch + bit / 64 * sizeof(u16)) + __builtin_popcountll(earlier);
  return branch + sizeof(Branch) + rank * sizeof(Ref);
}

// The longest of the branch's own prefixes that take at most `bits` of its byte.
template <class Memory>
PERCH_FIB_INLINE Match match_in(const Memory& memory, Ref branch, Key key, u32 depth, u32 bits) {
  u32 index = (256 + byte_of(key, depth)) >> (8 - bits);
  for (u32 shorter = 0; shorter <= 8 && index != 0; ++shorter, index /= 2) {
    const u32 bit = Branch::kPrefixBits + index;
    if (has_bit(memory, branch, bit))
      return {once(memory.template at<u32>(slot_of(memory, branch, bit))), 8 * depth + bits - shorter};
  }
  return {};
}

// A lookup in progress. User space takes turns between many, so that their waits for memory overlap.
struct Walk {
  Key key;
  Ref link;  // the node that step() reads next; zero when there is none
  u32 max_length;
  u32 depth;
  // Branches, each with its depth in the low bits: where the walk ended, and the deepest above that has a
  // match.
  Ref last;
  Ref cover;
  Ref leaf;  // a Path that matches

  static PERCH_FIB_INLINE Walk from(Ref root, Key key, u32 max_length, u32 depth = 0) {
    return {key, root, max_length, depth, 0, 0, 0};
  }

  template <class Memory>
  PERCH_FIB_INLINE void step(const Memory& memory) {
    Ref branch = node_of(link);
    const bool is_path = (link & kIsPath) != 0;
    link = 0;
    if (is_path) {
      const Path& path = memory.template at<Path>(branch);
      if (path.length > max_length || !starts_with(key, path)) return;
      if (path.is_leaf != 0) {
        leaf = branch;
        return;
      }
      branch = once(path.next);
      depth = path.length / 8;
    }
    fetch_early<256>(memory, branch);
    const u32 byte = byte_of(key, depth);
    if (max_length - 8 * depth <= 8 || !has_bit(memory, branch, byte)) {
      last = branch | depth;
      return;
    }
    link = once(memory.template at<Ref>(slot_of(memory, branch, byte)));
    if ((link & kIsCovered) != 0) cover = branch | depth;
    ++depth;
  }

  template <class Memory>
  [[nodiscard]] PERCH_FIB_INLINE Match finish(const Memory& memory) const {
    if (leaf != 0) return {once(memory.template at<Path>(leaf).next), memory.template at<Path>(leaf).length};
    if (last != 0) {
      const u32 bits = max_length - 8 * (last & 15);
      const Match match = match_in(memory, node_of(last), key, last & 15, bits < 8 ? bits : 8);
      if (match.value != 0) return match;
    }
    return cover == 0 ? Match{} : match_in(memory, node_of(cover), key, cover & 15, 8);
  }

  template <class Memory>
  PERCH_FIB_INLINE Match run(const Memory& memory) {
    for (u32 level = 0; level < kKeyBits / 8 && link != 0; ++level) step(memory);
    return finish(memory);
  }
};

// A kernel program overloads this for its Memory, with a function that the verifier checks only once.
template <class Memory>
PERCH_FIB_INLINE Match longest_match(const Memory& memory, Ref root, Key key, u32 max_length) {
  return Walk::from(root, key, max_length).run(memory);
}

template <class Memory>
PERCH_FIB_INLINE u32 find(const Memory& memory, const Ref& root, Key key) {
  return longest_match(memory, once(root), key, kKeyBits).value;
}

}  // namespace perch::fib
