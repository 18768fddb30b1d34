#pragma once

// An ordered map from the prefixes of one family to 64-bit values, with longest-prefix match.
//
// It is a burst trie that takes an octet a level. A subtree of up to eight prefixes is a *bucket*: a sorted
// array of whole keys, so sparse tables and long IPv6 prefixes need no chain of nodes. A ninth prefix bursts
// the bucket into a *node*: one allocation with a bitmap of the children, a bitmap of the 511 prefixes that
// can end within its octet, and then only the children and values that exist, found by counting bits.
//
// The prefix bitmap is numbered in pre-order, so values lie in key order and a walk only scans for set bits.
// The shape depends on the order of past changes; nothing that can be observed does.

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <cstdlib>
#include <cstring>
#include <span>
#include <utility>

#include "base/check.h"
#include "base/cost.h"
#include "base/prefetch.h"
#include "routing/ranked_bits.h"

namespace perch::routing {

template <class Word>
class Trie {
 public:
  static constexpr unsigned kBits = sizeof(Word) * 8;

  struct Key {
    Word bits = 0;  // none set beyond `length`
    uint8_t length = 0;

    auto operator<=>(const Key&) const = default;
  };

  static constexpr Word mask(unsigned length) { return length == 0 ? 0 : ~Word{0} << (kBits - length); }

  Trie() = default;
  Trie(Trie&& other) noexcept
      : root_(std::exchange(other.root_, 0)),
        size_(std::exchange(other.size_, 0)),
        allocated_(std::exchange(other.allocated_, 0)) {}
  Trie& operator=(Trie&& other) noexcept {
    std::swap(root_, other.root_);
    std::swap(size_, other.size_);
    std::swap(allocated_, other.allocated_);
    return *this;
  }
  ~Trie() {
    size_t budget = SIZE_MAX;
    dismantle(budget);
  }

  [[nodiscard]] size_t size() const { return size_; }
  [[nodiscard]] size_t allocated_bytes() const { return size_t{allocated_} * kGranule; }

  [[nodiscard]] uint64_t* find(Key key) const {
    Link link = root_;
    for (unsigned depth = 0; is_node(link); ++depth) {
      Node& node = *as_node(link);
      if (ends_at(key, depth)) return node.find_value(position(key, depth));
      link = node.child(octet(key.bits, depth));
    }
    for (Leaf& leaf : as_bucket(link)) {
      if (leaf.key() == key) return &leaf.value;
    }
    return nullptr;
  }

  // A new key's value is zero. The reference lasts until the next change.
  uint64_t& insert(Key key) { return insert(&root_, 0, key); }

  void erase(Key key) { erase(root_, 0, key); }

  // Starts to fetch the node or bucket where the key belongs. Those above it are usually in the cache.
  void prefetch(Key key) const {
    Link link = root_;
    unsigned depth = 0;
    for (; is_node(link) && !ends_at(key, depth); ++depth)
      link = as_node(link)->child(octet(key.bits, depth));
    prefetch_node(link, octet(key.bits, depth));
  }

  class Search;

  // Looks only at values that have one of the `wanted` bits. Zero if there is none.
  [[nodiscard]] uint64_t longest_match(Word address, uint64_t wanted) const {
    Search search;
    for (search.start(*this, address); search.can_descend(); search.descend()) search.prefetch();
    return search.longest_match(wanted);
  }

  // Calls `visitor(length, value)` for each prefix that holds the address, longest first, until it returns
  // false.
  void visit_matches(Word address, auto&& visitor) const { visit_matches(root_, 0, address, visitor); }

  // Calls `visitor(key, value)` in order from `from` on. False if the visitor stopped it by returning false.
  bool visit(Key from, auto&& visitor) const { return visit(root_, 0, 0, &from, visitor); }

  // Frees about `budget` allocations; true when none is left. Only for a trie that will not be used again.
  bool dismantle(size_t& budget) { return dismantle(root_, budget); }

 private:
  // Null, a node or a bucket. The low bits, which malloc() leaves clear, hold a bucket's size. The high bits,
  // which no address has, hold a node's *spread*: over how many cells its octets are spread. From that a
  // search guesses which cell it will need, and fetches it together with the bitmaps, not after them.
  using Link = uint64_t;
  static constexpr Link kSizeBits = 15;
  static constexpr unsigned kSpreadShift = 48;
  static constexpr Link kAddressBits = (Link{1} << kSpreadShift) - 1 - kSizeBits;
  static constexpr size_t kBucketSize = 8;
  static constexpr size_t kGranule = 16;  // of allocations

  struct Leaf {
    Word bits;
    uint8_t length;
    uint64_t value;

    [[nodiscard]] Key key() const { return {bits, length}; }
  };

  // Followed by its cells: the children, then the values.
  struct Node {
    RankedBits<256> children;
    RankedBits<512> prefixes;

    uint64_t* cells() { return reinterpret_cast<uint64_t*>(this + 1); }
    uint64_t* values() { return cells() + children.count(); }
    [[nodiscard]] size_t size() const { return children.count() + prefixes.count(); }

    Link child(unsigned octet) { return children.test(octet) ? cells()[children.rank(octet)] : 0; }
    uint64_t* find_value(unsigned at) { return prefixes.test(at) ? values() + prefixes.rank(at) : nullptr; }

    uint64_t longest_match(unsigned octet, uint64_t wanted) {
      if (prefixes.count() == 0) return 0;
      for (unsigned length = 9; length-- > 0;) {
        const uint64_t* value = find_value(position(octet & (0xff00 >> length), length));
        if (value != nullptr && (*value & wanted) != 0) return *value;
      }
      return 0;
    }
  };

  static bool is_node(Link link) { return link != 0 && (link & kSizeBits) == 0; }
  static Node* as_node(Link link) { return reinterpret_cast<Node*>(link & kAddressBits); }
  static std::span<Leaf> as_bucket(Link link) {
    return {reinterpret_cast<Leaf*>(link & ~kSizeBits), link & kSizeBits};
  }

  // An address that is not mapped would cost a walk of the page tables each time.
  static void prefetch_node(Link link, unsigned octet) {
    if (link == 0) return;
    const Link node = link & kAddressBits;
    const Link cell = node + sizeof(Node) + (link >> kSpreadShift) * octet / 256 * sizeof(uint64_t);
    prefetch_lines(node, node + 64, cell - 32, cell + 32);
  }

  static void prefetch_lines(auto... lines) { (prefetch_line(reinterpret_cast<void*>(lines)), ...); }

  static void note_spread(Link& link) {
    const Node& node = *as_node(link);
    const Link spread = node.children.count() >= 16 ? node.children.count() : node.size();
    link = (link & kAddressBits) | spread << kSpreadShift;
  }

  static unsigned shift(unsigned depth) { return kBits - 8 - 8 * depth; }
  static unsigned octet(Word bits, unsigned depth) { return static_cast<uint8_t>(bits >> shift(depth)); }
  static bool ends_at(Key key, unsigned depth) { return key.length <= 8 * depth + 8; }

  // The place of a prefix of an octet in a pre-order walk of the whole binary tree.
  static constexpr unsigned position(unsigned octet, unsigned length) {
    return 2 * octet - std::popcount(octet) + length;
  }
  static unsigned position(Key key, unsigned depth) {
    return position(octet(key.bits, depth), key.length - 8 * depth);
  }

  static constexpr auto kPrefixAt = [] {
    std::array<std::pair<uint8_t, uint8_t>, 511> prefixes;
    for (unsigned length = 0; length <= 8; ++length) {
      for (unsigned octet = 0; octet < 256; octet += 256 >> length) {
        prefixes[position(octet, length)] = {octet, length};
      }
    }
    return prefixes;
  }();

  static bool visit_matches(Link link, unsigned depth, Word address, auto& visitor) {
    if (!is_node(link)) {
      const std::span<Leaf> bucket = as_bucket(link);
      return std::all_of(bucket.rbegin(), bucket.rend(), [&](const Leaf& leaf) {
        return (address & mask(leaf.length)) != leaf.bits || visitor(leaf.length, leaf.value);
      });
    }
    Node& node = *as_node(link);
    const unsigned here = octet(address, depth);
    if (!visit_matches(node.child(here), depth + 1, address, visitor)) return false;
    for (unsigned length = 9; length-- > 0;) {
      const uint64_t* value = node.find_value(position(here & (0xff00 >> length), length));
      if (value != nullptr && !visitor(static_cast<uint8_t>(8 * depth + length), *value)) return false;
    }
    return true;
  }

  // Room is a function of size, so it need not be stored, and it is given back as the size falls.
  static size_t node_bytes(size_t cells) {
    const size_t step = cells <= 32 ? 8 : cells <= 128 ? 16 : 32;
    return sizeof(Node) + ((cells + step - 1) & ~(step - 1)) * sizeof(uint64_t);
  }
  static size_t bucket_bytes(size_t leaves) { return std::bit_ceil(leaves) * sizeof(Leaf); }

  Link resize(Link link, size_t old_bytes, size_t new_bytes) {
    link &= kAddressBits;
    if (link != 0 && old_bytes == new_bytes) return link;
    if (link != 0) allocated_ -= allocated_size(old_bytes) / kGranule;
    allocated_ += allocated_size(new_bytes) / kGranule;
    link = reinterpret_cast<Link>(std::realloc(reinterpret_cast<void*>(link), new_bytes));
    PERCH_CHECK(link != 0 && (link & kAddressBits) == link);
    return link;
  }

  void discard(Link& link, size_t bytes) {
    allocated_ -= allocated_size(bytes) / kGranule;
    deallocate(link);
  }
  static void deallocate(Link& link) {
    std::free(reinterpret_cast<void*>(std::exchange(link, 0) & kAddressBits));
  }

  // The caller sets the cell's bit afterwards.
  uint64_t& open_cell(Link& link, size_t index) {
    const size_t size = as_node(link)->size();
    link = resize(link, node_bytes(size), node_bytes(size + 1));
    uint64_t* cell = as_node(link)->cells() + index;
    std::memmove(cell + 1, cell, (size - index) * sizeof(uint64_t));
    return *cell = 0;
  }

  // The caller has cleared the cell's bit.
  void close_cell(Link& link, uint64_t* cell) {
    const size_t size = as_node(link)->size();
    if (size == 0) return discard(link, node_bytes(1));
    std::memmove(cell, cell + 1, (as_node(link)->cells() + size - cell) * sizeof(uint64_t));
    link = resize(link, node_bytes(size + 1), node_bytes(size));
    note_spread(link);
  }

  uint64_t& insert(Link* link, unsigned depth, Key key) {
    for (;; ++depth) {
      if (!is_node(*link)) {
        if (uint64_t* value = insert_leaf(*link, key)) return *value;
        burst(*link, depth);
      }

      if (ends_at(key, depth)) return insert_value(*link, position(key, depth));
      link = &insert_child(*link, octet(key.bits, depth));
    }
  }

  // Null if the bucket is full.
  uint64_t* insert_leaf(Link& link, Key key) {
    const std::span<Leaf> bucket = as_bucket(link);
    const size_t size = bucket.size();
    size_t index = size;
    while (index > 0 && key < bucket[index - 1].key()) --index;
    if (index > 0 && bucket[index - 1].key() == key) return &bucket[index - 1].value;
    if (size == kBucketSize) return nullptr;

    link = resize(link, bucket_bytes(size), bucket_bytes(size + 1)) | (size + 1);
    Leaf* leaf = &as_bucket(link)[index];
    std::memmove(leaf + 1, leaf, (size - index) * sizeof(Leaf));
    *leaf = {key.bits, key.length, 0};
    ++size_;
    return &leaf->value;
  }

  uint64_t& insert_value(Link& link, unsigned at) {
    Node* node = as_node(link);
    if (uint64_t* value = node->find_value(at)) return *value;
    uint64_t& value = open_cell(link, node->children.count() + node->prefixes.rank(at));
    as_node(link)->prefixes.set(at);
    note_spread(link);
    ++size_;
    return value;
  }

  Link& insert_child(Link& link, unsigned octet) {
    const size_t index = as_node(link)->children.rank(octet);
    if (!as_node(link)->children.test(octet)) {
      open_cell(link, index);
      as_node(link)->children.set(octet);
      note_spread(link);
    }
    return as_node(link)->cells()[index];
  }

  void burst(Link& link, unsigned depth) {
    Link bucket = std::exchange(link, resize(0, 0, node_bytes(0)));
    new (as_node(link)) Node();
    size_ -= kBucketSize;
    for (const Leaf& leaf : as_bucket(bucket)) insert(&link, depth, leaf.key()) = leaf.value;
    discard(bucket, bucket_bytes(kBucketSize));
  }

  void erase(Link& link, unsigned depth, Key key) {
    if (!is_node(link)) return erase_leaf(link, key);
    Node& node = *as_node(link);
    if (ends_at(key, depth)) {
      uint64_t* value = node.find_value(position(key, depth));
      if (value == nullptr) return;
      node.prefixes.clear(position(key, depth));
      --size_;
      return close_cell(link, value);
    }
    const unsigned next = octet(key.bits, depth);
    if (!node.children.test(next)) return;
    Link& child = node.cells()[node.children.rank(next)];
    erase(child, depth + 1, key);
    if (child != 0) return;
    node.children.clear(next);
    close_cell(link, &child);
  }

  void erase_leaf(Link& link, Key key) {
    const std::span<Leaf> bucket = as_bucket(link);
    const auto leaf = std::ranges::find(bucket, key, &Leaf::key);
    if (leaf == bucket.end()) return;
    --size_;
    if (bucket.size() == 1) return discard(link, bucket_bytes(1));
    std::copy(leaf + 1, bucket.end(), leaf);
    link = resize(link, bucket_bytes(bucket.size()), bucket_bytes(bucket.size() - 1)) | (bucket.size() - 1);
  }

  // `from` is null once the walk has left its branch.
  static bool visit(Link link, unsigned depth, Word above, const Key* from, auto& visitor) {
    if (is_node(link)) return visit_node(*as_node(link), depth, above, from, visitor);
    return std::ranges::all_of(as_bucket(link), [&](const Leaf& leaf) {
      return (from != nullptr && leaf.key() < *from) || visitor(leaf.key(), leaf.value);
    });
  }

  static bool visit_node(Node& node, unsigned depth, Word above, const Key* from, auto& visitor) {
    const unsigned first = from != nullptr ? octet(from->bits, depth) : 0;
    const bool starts_below = from != nullptr && !ends_at(*from, depth);
    const unsigned start = from == nullptr ? 0
                           : starts_below  ? position(first, 8) + 1
                                           : position(*from, depth);

    const uint64_t* value = node.values() + node.prefixes.rank(start);
    unsigned at = node.prefixes.next(start);
    for (unsigned child = node.children.next(first);; child = node.children.next(child + 1)) {
      // A child's prefixes sort right after the longest one here that covers them.
      for (; at <= position(std::min(child, 255u), 8); at = node.prefixes.next(at + 1)) {
        const auto [bits, length] = kPrefixAt[at];
        const Key key{above | Word{bits} << shift(depth), static_cast<uint8_t>(8 * depth + length)};
        if (!visitor(key, *value++)) return false;
      }
      if (child == 256) return true;
      const Key* rest = starts_below && child == first ? from : nullptr;
      if (!visit(node.child(child), depth + 1, above | Word{child} << shift(depth), rest, visitor))
        return false;
    }
  }

  static bool dismantle(Link& link, size_t& budget) {
    if (link == 0) return true;
    if (budget == 0) return false;
    for (size_t i = 0; is_node(link) && i < as_node(link)->children.count(); ++i) {
      if (!dismantle(as_node(link)->cells()[i], budget)) return false;
    }
    budget -= std::min<size_t>(budget, 1);
    deallocate(link);
    return true;
  }

  Link root_ = 0;
  uint32_t size_ = 0;
  uint32_t allocated_ = 0;  // in granules
};

// A longest match in steps, so that several searches can take turns and wait for memory side by side. The
// trie must not change meanwhile.
template <class Word>
class Trie<Word>::Search {
 public:
  void start(const Trie& trie, Word address) {
    address_ = address;
    depth_ = 0;
    link_ = trie.root_;
  }

  // What the next step reads.
  void prefetch() const { prefetch_node(link_, octet(address_, depth_ % sizeof(Word))); }

  [[nodiscard]] bool can_descend() const { return is_node(link_); }

  void descend() {
    passed_[depth_] = as_node(link_);
    link_ = as_node(link_)->child(octet(address_, depth_++));
  }

  // Once it has descended all the way.
  [[nodiscard]] uint64_t longest_match(uint64_t wanted) const {
    const std::span<Leaf> bucket = as_bucket(link_);
    for (auto leaf = bucket.rbegin(); leaf != bucket.rend(); ++leaf) {
      if ((address_ & mask(leaf->length)) == leaf->bits && (leaf->value & wanted) != 0) return leaf->value;
    }
    for (unsigned depth = depth_; depth-- > 0;) {
      if (const uint64_t value = passed_[depth]->longest_match(octet(address_, depth), wanted)) return value;
    }
    return 0;
  }

 private:
  Word address_;
  unsigned depth_;
  Link link_;
  std::array<Node*, sizeof(Word)> passed_;
};

}  // namespace perch::routing
