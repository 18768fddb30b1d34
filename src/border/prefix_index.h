#pragma once

// A map from packed prefixes that takes in a whole table at little cost, in whatever order that comes.
//
// To put a prefix into a PackedMap is to wait for one of its pages, to search it and to move half of it. So
// while only new prefixes come, the index is divided into *ranges* of a few thousand, which it *opens*. An
// open range has a Bloom filter, which says that a prefix is new, and gathers the new ones until there are
// enough for each of its pages to get several. See journal/an-index-that-gathers.md.
//
// With no range open it is a PackedMap, and is saved as one. Other builds must get it like that.

#include "border/packed_map.h"

namespace perch::border {

class PrefixIndex {
 public:
  using Value = PackedMap::Value;

  // These three are as in PackedMap. A prefix that is there already closes its range.
  [[nodiscard]] Value find(Bytes key) const;
  void update(std::span<const Bytes> keys, bool may_open, absl::FunctionRef<Value(Bytes key, Value)> edit);
  bool visit(Bytes from, PackedMap::Visitor visitor) const;

  void prefetch(std::span<const uint64_t> heads, PackedMap::Prefetch& pages) const;

  [[nodiscard]] bool is_open() const { return !starts_.empty(); }
  [[nodiscard]] bool is_filling() const;  // it is open, and only new prefixes come
  void close_a_range();

  [[nodiscard]] bool empty() const { return sorted_.empty() && !is_open(); }
  // Open ranges are left out. They add up to 6 bytes a prefix.
  [[nodiscard]] uint64_t memory_bytes() const { return sorted_.memory_bytes(); }

  template <class Archive>
  void fields(Archive& archive) {
    sorted_.fields(archive);
    archive.advisory(streak_);
    archive(starts_, ranges_);
    archive.require(is_sound());
  }

 private:
  struct Range {
    std::array<uint64_t, 512> filter{};
    std::array<PackedMap::Short, 506> gathered{};

    [[nodiscard]] bool may_have(uint64_t head) const;
    void note(uint64_t head);
  };

  struct Slot {
    CopyOnWrite<Range> range;  // blank if it is closed
    uint32_t keys = 0;         // in the pages too
    uint32_t gathered = 0;

    [[nodiscard]] std::span<const PackedMap::Short> fresh() const {
      return {range->gathered.data(), gathered};
    }

    // Only the same build reads it.
    template <class Archive>
    void fields(Archive& archive) {
      SharedBytes image = Archive::kLoading ? SharedBytes() : save();
      archive(keys, gathered);
      archive.attach(image);
      if constexpr (Archive::kLoading) archive.require(load(image.bytes()));
    }
    [[nodiscard]] SharedBytes save() const;
    bool load(Bytes image);
  };

  [[nodiscard]] size_t range_of(uint64_t head) const;
  [[nodiscard]] Value find_in(const Slot& slot, Bytes key) const;
  bool gather(Bytes key, absl::FunctionRef<Value(Bytes key, Value)> edit);
  void open(size_t index);
  void merge(Slot& slot);
  void close(size_t index);
  [[nodiscard]] bool is_sound() const;

  PackedMap sorted_;
  std::vector<uint64_t>
      starts_;  // of the ranges, as heads. The first is zero, and no two in a row are closed.
  std::vector<Slot> ranges_;
  uint32_t streak_ = 0;  // new prefixes in a row, less what has been spent on opening ranges
};

}  // namespace perch::border
