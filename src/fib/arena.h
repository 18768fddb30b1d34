#pragma once

// The block of memory that holds all records, and its allocator.

#include <cstring>
#include <vector>

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "base/bytes.h"
#include "fib/layout.h"

namespace perch::fib {

// How user space reaches the block.
struct Memory {
  uint8_t* base = nullptr;

  template <class T>
  [[nodiscard]] T& at(Ref ref) const {
    return *reinterpret_cast<T*>(base + ref);
  }
};

// Maps the address space that any Ref could reach, zeroed, for the caller to unmap. A block at its start has
// the bounds that the kernel's mask gives, at no cost to a packet: a wrong Ref leads to a wrong record, but
// to no fault and no other memory. Only what is touched takes memory, and only `used_bytes` are meant to be.
MutableBytes map_reach_of_refs(size_t used_bytes);

// Shows readers a word, and all that was written before it.
template <class T>
void publish(T& shared, std::type_identity_t<T> value) {
  __atomic_store_n(&shared, value, __ATOMIC_RELEASE);
}

class Arena : public Memory {
 public:
  // `block` is zeroed, and aligned to 64 bytes.
  Arena(MutableBytes block, uint32_t lanes);
  // In memory of its own, of which it touches only what it uses. It has one lane.
  explicit Arena(size_t size);
  // In anonymous memory that lies behind the block of `first`, so that a Ref can name a record of either. It
  // has one lane.
  Arena(const Arena& first, MutableBytes behind);
  Arena(const Arena&) = delete;
  ~Arena();

  // Whether allocations of that many bytes in all are sure to succeed.
  [[nodiscard]] bool has_room(size_t size);

  // Its content is undefined. A multiple of 64 bytes is aligned to that.
  Ref allocate(size_t size);

  // The record is reused once no lane can be reading it. Nothing may lead to it any more.
  void retire(Ref ref, size_t size);

  // Returns once every packet that another lane had begun is decided, which takes microseconds.
  void wait_for_lanes() const;

  // Returns unused pages to the system, unless kernel programs share the memory.
  void trim();

  [[nodiscard]] uint32_t lanes() const { return lanes_; }
  [[nodiscard]] size_t size() const { return size_; }
  [[nodiscard]] size_t used() const { return used_; }
  [[nodiscard]] size_t unused() const { return size_ - used_; }

  static constexpr size_t kUnit = 16;
  static constexpr size_t rounded(size_t size) { return (size + kUnit - 1) / kUnit * kUnit; }

 private:
  struct Extent {
    Ref at;
    uint32_t size;
  };

  void reclaim();
  void free(Extent extent);
  void merge_cached();
  void merge(Extent extent);
  void add_hole(Extent hole);
  void remove_hole(Extent hole);

  size_t size_;
  uint32_t lanes_;
  bool is_own_ = false;
  bool is_anonymous_ = false;
  size_t used_;

  // A trie's nodes come and go by the million, so small records are reused by size before holes are searched.
  std::vector<std::vector<Ref>> cached_;  // by size in units
  size_t cached_bytes_ = 0;
  absl::btree_map<Ref, uint32_t> holes_;
  absl::btree_set<std::pair<uint32_t, Ref>> holes_by_size_;
  std::vector<Extent> retired_;
};

// What one owner has allocated.
class Account : public Memory {
 public:
  explicit Account(Arena& arena) : Memory(arena), arena_(arena) {}

  // All further records go there. The earlier ones stay where they are.
  void overflow_into(Arena& behind) { overflow_ = &behind; }

  Ref allocate(size_t size) {
    (overflow_ != nullptr ? overflow_bytes_ : bytes_) += Arena::rounded(size);
    return (overflow_ != nullptr ? *overflow_ : arena_).allocate(size);
  }

  void retire(Ref ref, size_t size) {
    const bool is_behind = ref >= arena_.size();
    (is_behind ? overflow_bytes_ : bytes_) -= Arena::rounded(size);
    (is_behind ? *overflow_ : arena_).retire(ref, size);
  }

  template <class T>
  Ref add(const T& record) {
    const Ref ref = allocate(sizeof(T));
    at<T>(ref) = record;
    return ref;
  }

  template <class T>
  Ref add_list(const std::vector<T>& elements) {
    const Ref ref = allocate(sizeof(List) + elements.size() * sizeof(T));
    at<List>(ref).size = static_cast<u32>(elements.size());
    std::ranges::copy(elements, list<T>(ref).begin());
    return ref;
  }

  template <class T>
  [[nodiscard]] std::span<T> list(Ref ref) const {
    return {&at<T>(ref + sizeof(List)), at<List>(ref).size};
  }

  template <class T>
  void retire_list(Ref ref) {
    retire(ref, sizeof(List) + list<T>(ref).size_bytes());
  }

  [[nodiscard]] size_t bytes() const { return bytes_ + overflow_bytes_; }
  [[nodiscard]] size_t overflow_bytes() const { return overflow_bytes_; }

 private:
  Arena& arena_;
  Arena* overflow_ = nullptr;
  size_t bytes_ = 0;
  size_t overflow_bytes_ = 0;
};

}  // namespace perch::fib
