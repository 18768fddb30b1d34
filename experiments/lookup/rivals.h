#pragma once

// Three other ways to keep IPv4 routes. Like PrefixMap, each maps a prefix to eight bytes, and can be updated
// in place; zero means no route.

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include "base/address.h"

namespace perch::experiments {

inline uint32_t mask(unsigned length) { return length == 0 ? 0 : ~uint32_t{0} << (32 - length); }

// A hash table, probed for each length in use, longest first. It cannot be walked in order.
class HashByLength {
 public:
  void set(uint32_t bits, uint8_t length, uint64_t value) {
    if (value != 0) {
      lengths_ |= uint64_t{1} << length;
      routes_[key(bits, length)] = value;
    } else {
      routes_.erase(key(bits, length));
    }
  }

  [[nodiscard]] uint64_t lookup(uint32_t address) const {
    for (uint64_t left = lengths_; left != 0; left ^= std::bit_floor(left)) {
      const unsigned length = std::bit_width(left) - 1;
      const auto found = routes_.find(key(address & mask(length), length));
      if (found != routes_.end()) return found->second;
    }
    return 0;
  }

 private:
  static uint64_t key(uint32_t bits, unsigned length) { return uint64_t{bits} << 8 | length; }

  absl::flat_hash_map<uint64_t, uint64_t> routes_;
  uint64_t lengths_ = 0;
};

// A path-compressed binary trie, as most routing daemons have.
class Patricia {
 public:
  void set(uint32_t bits, uint8_t length, uint64_t value) { set(root_, bits, length, value); }

  [[nodiscard]] uint64_t lookup(uint32_t address) const {
    uint64_t best = 0;
    for (const Node* node = root_.get(); node != nullptr && (address & mask(node->length)) == node->bits;) {
      if (node->value != 0) best = node->value;
      node = node->children[bit(address, node->length)].get();
    }
    return best;
  }

 private:
  struct Node {
    uint32_t bits = 0;
    uint8_t length = 0;
    uint64_t value = 0;
    std::array<std::unique_ptr<Node>, 2> children;
  };

  static unsigned bit(uint32_t bits, unsigned index) { return uint64_t{bits} << index >> 31 & 1; }

  static void set(std::unique_ptr<Node>& node, uint32_t bits, uint8_t length, uint64_t value) {
    if (!node) node = std::make_unique<Node>(Node{bits, length});
    const uint8_t common =
        std::min<unsigned>({length, node->length, 0u + std::countl_zero(bits ^ node->bits)});
    if (common < node->length) {
      auto fork = std::make_unique<Node>(Node{bits & mask(common), common});
      fork->children[bit(node->bits, common)] = std::move(node);
      node = std::move(fork);
    }
    if (node->length == length) {
      node->value = value;
    } else {
      set(node->children[bit(bits, node->length)], bits, length, value);
    }
    auto& [left, right] = node->children;
    if (node->value == 0 && !(left && right)) node = std::move(left ? left : right);
  }

  std::unique_ptr<Node> root_;
};

// Routes in a B-tree, and a separate forwarding table in which prefixes are expanded into plain arrays of 16,
// 8 and 8 bits, so that a lookup is at most three reads. It forwards by the low 24 bits of a value. Arrays
// that fall out of use are not reclaimed.
class ExpandedArrays {
 public:
  void set(uint32_t bits, uint8_t length, uint64_t value) {
    uint32_t cell = length << 24 | (value & kValue);
    if (value != 0) {
      routes_[{bits, length}] = value;
    } else {
      routes_.erase({bits, length});
      cell = covering(bits, length);
    }
    size_t first = bits >> 16;
    unsigned reach = 16;
    for (; reach < length; reach += 8) first = subarray(first) + (bits >> (24 - reach) & 0xff);
    fill(first, size_t{1} << (reach - length), length, cell);
  }

  [[nodiscard]] uint64_t lookup(uint32_t address) const {
    uint32_t cell = cells_[address >> 16];
    if (cell & kIsArray) cell = cells_[(cell ^ kIsArray) + (address >> 8 & 0xff)];
    if (cell & kIsArray) cell = cells_[(cell ^ kIsArray) + (address & 0xff)];
    return cell & kValue;
  }

  void shrink() { cells_.shrink_to_fit(); }

 private:
  static constexpr uint32_t kIsArray = 1u << 31;
  static constexpr uint32_t kValue = 0xffffff;

  [[nodiscard]] uint32_t covering(uint32_t bits, uint8_t length) const {
    while (length-- > 0) {
      const auto found = routes_.find({bits & mask(length), length});
      if (found != routes_.end()) return length << 24 | (found->second & kValue);
    }
    return 0;
  }

  size_t subarray(size_t at) {
    if (!(cells_[at] & kIsArray)) {
      const uint32_t inherited = std::exchange(cells_[at], kIsArray | cells_.size());
      cells_.resize(cells_.size() + 256, inherited);
    }
    return cells_[at] ^ kIsArray;
  }

  // Leaves alone what longer prefixes have set.
  void fill(size_t first, size_t count, uint8_t length, uint32_t cell) {
    for (size_t at = first; at < first + count; ++at) {
      if (cells_[at] & kIsArray) {
        fill(cells_[at] ^ kIsArray, 256, length, cell);
      } else if (cells_[at] >> 24 <= length) {
        cells_[at] = cell;
      }
    }
  }

  absl::btree_map<std::pair<uint32_t, uint8_t>, uint64_t> routes_;
  std::vector<uint32_t> cells_ = std::vector<uint32_t>(1 << 16);
};

}  // namespace perch::experiments
