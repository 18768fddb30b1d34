#pragma once

#include <memory>
#include <vector>

#include <absl/container/flat_hash_set.h>
#include <absl/hash/hash.h>

#include "base/check.h"
#include "base/cost.h"
#include "base/ids.h"
#include "base/prefetch.h"

namespace perch::routing {

// Keeps one of each value, counts references to it, and names it by four bytes; Id{} names nothing.
//
// Values lie in pages, which are filled lowest first and freed when empty. A small pool is searched from end
// to end, as an index would cost a quarter of its memory. A large index is cut into shards, so growing never
// rehashes more than a sliver of it at once. Ids differ from copy to copy: compare them for equality only.
template <class Id, class T>
class Pool {
 public:
  [[nodiscard]] size_t size() const { return size_; }
  // Its pages, with their free slots, and its index; not what the values point to.
  [[nodiscard]] size_t allocated_bytes() const {
    return page_bytes_ + allocated_size_of(pages_) + (is_indexed() ? kIndexBytes * size_ : 0);
  }

  // No id is higher.
  [[nodiscard]] size_t highest_id() const {
    return pages_.empty() ? 0 : (pages_.size() - 1) * kPageSize + pages_.back().slots.size();
  }

  [[nodiscard]] bool contains(Id id) const {
    return page_of(id) < pages_.size() && place_of(id) < pages_[page_of(id)].slots.size() &&
           slot(id).references > 0;
  }

  // Lasts until the next intern().
  const T& operator[](Id id) const { return slot(id).value; }

  // Tells a value from earlier ones that had its id. Never zero.
  [[nodiscard]] uint32_t serial(Id id) const { return slot(id).serial; }

  // Takes a reference. If the value is new, `on_new(value)` may fill in what its hash and equality leave out.
  Id intern(T value, auto&& on_new) {
    const Id id = is_indexed() ? find_or_add(value, on_new) : scan_or_add(value, on_new);
    retain(id);
    return id;
  }

  void retain(Id id, uint32_t count = 1) { slot(id).references += count; }

  // If that was the last reference, `on_free(value)` is called before the value goes.
  void release(Id id, uint32_t count, auto&& on_free) {
    if ((slot(id).references -= count) > 0) [[likely]]
      return;
    on_free(std::as_const(slot(id).value));
    remove(id);
  }

  // `change` must leave each value's hash as it is, and make no two of them equal.
  void change(Id id, auto change) { change(slot(id).value); }
  void change_all(auto change) {
    for (Page& page : pages_) {
      for (Slot& each : page.slots) {
        if (each.references > 0) change(each.value);
      }
    }
  }

  void prefetch(Id id) const {
    prefetch_line(&slot(id).value);
    prefetch_line(&slot(id).serial);
  }

  // Starts to fetch the part of the index that intern() will read. See prefetch_line() for why Abseil's call
  // must be inlined next to an asm.
  [[gnu::flatten]] void prefetch_index(const T& value) {
    if (shards_.size() <= 1) return;
    const Probe probe{hash_of(value), value, *this};
    shard(probe.hash).prefetch(probe);
    asm volatile("");
  }

  // Frees a slice; true when little is left. Only for a pool that will not be used again.
  bool dismantle() {
    if (shards_.size() > 1) shards_.pop_back();
    if (pages_.size() > 1) pages_.pop_back();
    return shards_.size() <= 1 && pages_.size() <= 1;
  }

 private:
  static constexpr uint32_t kPageSize = 2048;
  static constexpr size_t kIndexFrom = 96;
  static constexpr size_t kShards = 64;
  static constexpr size_t kIndexBytes = 16;  // for a value, on average
  static constexpr size_t kShardFrom = 4096;

  struct Slot {
    T value;
    uint32_t references = 0;
    uint32_t serial = 0;  // while it is free: the next free slot of its page, plus one
  };

  struct Page {
    std::vector<Slot> slots;
    uint32_t live = 0;
    uint32_t first_free = 0;  // plus one
  };

  struct Indexed {
    uint32_t hash;
    Id id;
  };

  struct Probe {
    uint32_t hash;
    const T& value;
    const Pool& pool;
  };

  struct Hash {
    using is_transparent = void;
    size_t operator()(const auto& key) const { return key.hash; }
  };

  struct Equal {
    using is_transparent = void;
    bool operator()(Indexed a, Indexed b) const { return a.id == b.id; }
    bool operator()(Indexed a, const Probe& b) const { return a.hash == b.hash && b.pool[a.id] == b.value; }
  };

  using Shard = absl::flat_hash_set<Indexed, Hash, Equal>;

  static uint32_t hash_of(const T& value) { return static_cast<uint32_t>(absl::Hash<T>()(value)); }
  static uint32_t page_of(Id id) { return (raw(id) - 1) / kPageSize; }
  static uint32_t place_of(Id id) { return (raw(id) - 1) % kPageSize; }

  Slot& slot(Id id) { return pages_[page_of(id)].slots[place_of(id)]; }
  const Slot& slot(Id id) const { return pages_[page_of(id)].slots[place_of(id)]; }
  Shard& shard(uint32_t hash) { return shards_[uint64_t{hash} * shards_.size() >> 32]; }

  [[nodiscard]] bool is_indexed() const { return !shards_.empty(); }

  Id scan_or_add(T& value, auto& on_new) {
    for (uint32_t place = 0; size_ > 0 && place < pages_[0].slots.size(); ++place) {
      const Slot& slot = pages_[0].slots[place];
      if (slot.references > 0 && slot.value == value) return Id{place + 1};
    }
    on_new(value);
    const Id id = add(std::move(value));
    if (size_ == kIndexFrom) build_index();
    return id;
  }

  Id find_or_add(T& value, auto& on_new) {
    if (size_ >= kShardFrom && shards_.size() == 1) reshard(kShards);
    const Probe probe{hash_of(value), value, *this};
    const auto add_new = [&](const auto& construct) {
      on_new(value);
      construct(Indexed{probe.hash, add(std::move(value))});
    };
    return shard(probe.hash).lazy_emplace(probe, add_new)->id;
  }

  // The pool has never been this large since it was empty, so its ids are 1 to size_.
  void build_index() {
    shards_.resize(1);
    for (uint32_t id = 1; id <= size_; ++id) shards_[0].insert({hash_of(slot(Id{id}).value), Id{id}});
  }

  void unindex(Id id) {
    const uint32_t hash = hash_of(slot(id).value);
    Shard& index = shard(hash);
    PERCH_CHECK(index.erase(Indexed{hash, id}) == 1);
    if (index.capacity() > 15 && index.size() < index.capacity() / 4) index.rehash(0);
    if (size_ < kShardFrom / 8 && shards_.size() > 1) reshard(1);
    if (size_ == 0) shards_.clear();
  }

  void reshard(size_t count) {
    for (const Shard& old : std::exchange(shards_, std::vector<Shard>(count))) {
      for (const Indexed indexed : old) shard(indexed.hash).insert(indexed);
    }
  }

  Id add(T&& value) {
    while (first_open_ < pages_.size() && pages_[first_open_].live == kPageSize) ++first_open_;
    if (first_open_ == pages_.size()) pages_.emplace_back();
    Page& page = pages_[first_open_];
    if (page.first_free == 0) extend(page);

    const uint32_t place = page.first_free - 1;
    page.first_free = page.slots[place].serial;
    if (++last_serial_ == 0) ++last_serial_;
    page.slots[place] = {std::move(value), 0, last_serial_};
    ++page.live;
    ++size_;
    return Id{first_open_ * kPageSize + place + 1};
  }

  // The first page grows gently, as most tables are tiny.
  void extend(Page& page) {
    const size_t size = page.slots.size();
    if (size == page.slots.capacity()) {
      page_bytes_ -= allocated_size_of(page.slots);
      page.slots.reserve(first_open_ > 0 ? kPageSize : std::min<size_t>(size + size / 16 + 2, kPageSize));
      page_bytes_ += allocated_size_of(page.slots);
    }
    page.slots.emplace_back();
    if (size + 8 < page.slots.capacity()) prefetch_line(page.slots.data() + size + 8);
    page.first_free = size + 1;
  }

  void remove(Id id) {
    --size_;
    if (is_indexed()) unindex(id);
    Page& page = pages_[page_of(id)];
    std::destroy_at(&slot(id));
    std::construct_at(&slot(id))->serial = std::exchange(page.first_free, place_of(id) + 1);
    if (--page.live == 0) page_bytes_ -= allocated_size_of(std::exchange(page, {}).slots);
    first_open_ = std::min(first_open_, page_of(id));
  }

  std::vector<Page> pages_;
  std::vector<Shard> shards_;
  size_t size_ = 0;
  size_t page_bytes_ = 0;
  uint32_t first_open_ = 0;  // the pages before it are full
  uint32_t last_serial_ = 0;
};

}  // namespace perch::routing
