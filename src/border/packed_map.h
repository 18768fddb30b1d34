#pragma once

// An ordered map of short byte strings that takes little more memory than its contents.
//
// As in a LevelDB block, each key is stored as its difference from the one before, and a *run* of entries
// begins with a whole key. Runs lie end to end in pages of a kilobyte. A page is copied before it is
// changed if a snapshot still holds it, so saving a map takes time by its pages and not by its entries, and
// loading it builds nothing.

#include <absl/functional/function_ref.h>

#include "base/archive.h"
#include "base/prefetch.h"
#include "border/paged.h"

namespace perch::border {

inline void prefetch_bytes(Bytes bytes) { prefetch_between(bytes.data(), bytes.data() + bytes.size()); }

class PackedMap {
 public:
  static constexpr size_t kMaxKeyBytes = 24;
  static constexpr size_t kMaxValueBytes = 8192;

  using Value = std::optional<Bytes>;
  using Visitor = absl::FunctionRef<bool(Bytes key, Bytes value)>;

  // A key's first eight bytes, padded with zeros.
  static uint64_t head_of(Bytes key) {
    if (key.size() >= 4) {
      const size_t second = std::min<size_t>(key.size(), 8) - 4;
      return uint64_t{load_be<uint32_t>(key.data())} << 32 | uint64_t{load_be<uint32_t>(&key[second])}
                                                                 << (32 - 8 * second);
    }
    uint64_t head = 0;
    for (size_t i = 0; i < key.size(); ++i) head |= uint64_t{key[i]} << (56 - 8 * i);
    return head;
  }

  // An entry whose key is all in its head.
  struct Short {
    static constexpr size_t kMaxValueBytes = 6;

    Short() = default;
    Short(uint64_t key_head, size_t key_size, Bytes value)
        : head(key_head),
          key_bytes(static_cast<uint8_t>(key_size)),
          value_bytes(static_cast<uint8_t>(value.size())) {
      for (size_t i = 0; i < kMaxValueBytes; ++i) padded_value[i] = i < value.size() ? value[i] : 0;
    }
    [[nodiscard]] Bytes value() const { return Bytes(padded_value).first(value_bytes); }
    [[nodiscard]] bool is_sound() const {
      return key_bytes != 0 && key_bytes <= sizeof(head) && value_bytes <= kMaxValueBytes;
    }

    uint64_t head = 0;
    std::array<uint8_t, kMaxValueBytes> padded_value{};
    uint8_t key_bytes = 0;
    uint8_t value_bytes = 0;
  };

  class ShortKey {
   public:
    explicit ShortKey(uint64_t head, size_t size) : size_(size) { store_be(bytes_.data(), head); }
    explicit ShortKey(const Short& entry) : ShortKey(entry.head, entry.key_bytes) {}
    [[nodiscard]] Bytes bytes() const { return Bytes(bytes_).first(size_); }

   private:
    std::array<uint8_t, sizeof(uint64_t)> bytes_{};
    size_t size_;
  };

  // The pages of many keys, of any maps, which wait for memory together instead of one after another.
  class Prefetch {
   public:
    // Without `whole`, only the way to the page. Many whole ones would push each other out of the cache.
    void add(const PackedMap& map, uint64_t head, bool whole = true) {
      if (!map.empty()) searches_.push_back({&map, head, map.heads_.data(), map.heads_.size(), whole});
    }
    void add(const void* line) { lines_.push_back(line); }
    void run();

   private:
    struct Search {
      const PackedMap* map;
      uint64_t head;
      const uint64_t* first;
      size_t count;
      bool whole;
    };

    absl::InlinedVector<Search, 256> searches_;
    absl::InlinedVector<const void*, 768> lines_;
  };

  // Valid until the next change.
  [[nodiscard]] Value find(Bytes key) const;

  // `edit` is given the key's value, if any, and returns the new one, which must not lie in this map.
  void update(Bytes key, absl::FunctionRef<Value(Value)> edit);
  // The same for several keys in turn, whose pages are fetched together.
  void update(std::span<const Bytes> keys, absl::FunctionRef<Value(Bytes key, Value)> edit);
  void put(Bytes key, Bytes value) {
    update(key, [&](Value /*old*/) { return value; });
  }

  // They are in order, and none is in the map. Each page is written anew, once.
  void insert(std::span<const Short> entries);

  // In order, from the first key that is not less than `from`, until the visitor returns false. Returns
  // whether it reached the end.
  bool visit(Bytes from, Visitor visitor) const;
  // The same for the keys whose heads are not less than `from`.
  void visit_heads(uint64_t from, absl::FunctionRef<bool(uint64_t head, size_t key_bytes)> visitor) const;

  [[nodiscard]] bool empty() const { return heads_.empty(); }
  [[nodiscard]] uint64_t memory_bytes() const;  // equal in every copy

  template <class Archive>
  void fields(Archive& archive) {
    if constexpr (Archive::kLoading) {
      archive(pages_.edit(), bytes_);
      if (archive.ok()) list_heads();
    } else {
      for (const Page& page : *pages_) prefetch_line(page.content.buffer.get());
      archive(*pages_, bytes_);
    }
  }

 private:
  struct Page {
    SharedBytes content;

    template <class Archive>
    void fields(Archive& archive) {
      archive.attach(content);
      archive.require(content.buffer != nullptr);
    }
  };

  struct Place;

  [[nodiscard]] Bytes page(size_t index) const { return *(*pages_)[index].content.buffer; }
  [[nodiscard]] size_t find_page(Bytes key) const;
  [[nodiscard]] size_t fetch_page(Bytes key) const;
  [[nodiscard]] Place find_run(size_t page, Bytes key) const;
  [[nodiscard]] Place locate(size_t page, Bytes key) const;
  void update_in(size_t page, Bytes key, const auto& edit);
  MutableBytes splice(size_t page, size_t from, size_t to, size_t size);
  bool merge_into(size_t page, std::span<const Short> entries);
  void replace_page(size_t page, Bytes runs);
  void split_run(const Place& place);
  void rebalance(size_t page, bool grows_at_end);
  void list_heads();

  CopyOnWrite<absl::InlinedVector<Page, 1>> pages_;
  std::vector<uint64_t> heads_;  // the start of each page's first key, so that a search touches one page
  uint64_t bytes_ = 0;
};

}  // namespace perch::border
