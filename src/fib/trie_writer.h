#pragma once

// Changes the tries of trie.h while other lanes read them. A reader sees each change whole or not at all.

#include <optional>

#include "base/address.h"
#include "fib/arena.h"
#include "fib/trie.h"

namespace perch::fib {

// A key that has no bit set beyond its length.
struct KeyPrefix {
  Key key{};
  uint32_t length = 0;

  static KeyPrefix of(Key key, uint32_t length) {
    const Key mask = mask_of(length);
    return {{key.high & mask.high, key.low & mask.low}, length};
  }
  static KeyPrefix of(const Prefix& prefix) {
    const auto& octets = prefix.address.octets;
    return of({load_be<uint64_t>(&octets[0]), load_be<uint64_t>(&octets[8])}, prefix.length);
  }
  static KeyPrefix of(const IpAddress& address) { return of(Prefix{address, address_bits(address.family)}); }
  static KeyPrefix of(Ipv4Address address) { return of(IpAddress::from(address)); }

  [[nodiscard]] auto order() const { return std::tuple(key.high, key.low, length); }
};

class TrieWriter {
 public:
  // One change allocates no more.
  static constexpr size_t kMaxChangeBytes = 8 << 10;

  struct Entry {
    KeyPrefix prefix;
    uint32_t value;
  };

  TrieWriter(Account& account, Ref& root) : account_(account), root_(root) {}

  // Returns the value that the prefix had. Zero stands for none, so it also erases.
  uint32_t set(const KeyPrefix& prefix, uint32_t value);
  [[nodiscard]] uint32_t get(const KeyPrefix& prefix) const;

  // Up to `limit` entries, in order.
  [[nodiscard]] std::vector<Entry> read(const KeyPrefix& from, size_t limit) const;

  // Takes over a trie that was built aside, or none, and retires all of the old one.
  void replace(Ref other);

 private:
  uint32_t insert(const KeyPrefix& prefix, uint32_t value);
  uint32_t erase(Ref& link, uint32_t depth, const KeyPrefix& prefix);
  void split(Ref& link, uint32_t depth, const KeyPrefix& prefix);
  void compact(Ref& link, uint32_t depth, Key key);
  void toggle(Ref& link, uint32_t bit, uint32_t word);
  void mark_covered(Ref branch, uint32_t first_byte, uint32_t bytes);
  Ref add_path(const KeyPrefix& prefix, bool is_leaf, Ref next);
  void retire_node(Ref link);
  void retire_subtree(Ref link);
  void read(Ref link, const KeyPrefix& above, const KeyPrefix& from, size_t limit,
            std::vector<Entry>& out) const;

  Account& account_;
  Ref& root_;
};

}  // namespace perch::fib
