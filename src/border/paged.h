#pragma once

// An ordered set and map that are copied in constant time. A copy shares all with the original, and whichever
// of them changes first copies the list of pages, the one page and the one value that it touches.
//
// So a border can be set aside as it is, and a walk can take a set of tables as its list of what is left to
// do. A change ends all iterators. References to a map's values last, unless the values are plain numbers or
// structures of them.
//
// A border has thousands of these, and finds most of them out of the cache. So what counts is how many loads
// of a search depend on each other: a few entries lie in the object itself, and a large map has shortcuts.

#include <algorithm>
#include <array>
#include <memory>
#include <span>
#include <utility>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include "base/check.h"
#include "base/prefetch.h"

namespace perch::border {

template <class T>
class CopyOnWrite {
 public:
  const T& operator*() const { return value_ ? *value_ : blank(); }
  const T* operator->() const { return &**this; }

  [[nodiscard]] bool is_blank() const { return !value_; }
  [[nodiscard]] bool is_same_as(const CopyOnWrite& other) const { return value_ == other.value_; }

  T& edit() {
    if (value_.use_count() != 1) value_ = value_ ? std::make_shared<T>(*value_) : std::make_shared<T>();
    return *value_;
  }

 private:
  static const T& blank() {
    static const T kBlank{};
    return kBlank;
  }

  std::shared_ptr<T> value_;
};

// As std::partition_point, but each step looks at eight places, whose loads do not wait for each other.
template <class T>
size_t count_leading(std::span<const T> sorted, const auto& is_leading) {
  constexpr size_t kWays = 8;
  size_t first = 0;
  for (size_t end = sorted.size(); first != end;) {
    const size_t step = (end - first + kWays - 1) / kWays;
    size_t passed = 0;
    for (size_t at = first + step - 1; at < end; at += step) passed += is_leading(sorted[at]) ? 1 : 0;
    first += passed * step;
    end = std::min(end, first + step - 1);
  }
  return first;
}

namespace paged_detail {

// An `Entry` has a `key`, and a view() for iterators.
template <class Key, class Entry>
class Pages {
  static constexpr size_t kEntriesInAPage = 128;
  static constexpr size_t kFew = std::max<size_t>(2, 32 / sizeof(Entry));

  using Entries = std::vector<Entry>;

  struct Page {
    Key from;  // no key of an earlier page is as high
    CopyOnWrite<Entries> entries;
  };

  using Root = absl::InlinedVector<Page, 1>;  // none is empty

 public:
  class Iterator {
   public:
    using difference_type = ptrdiff_t;
    using value_type = decltype(std::declval<const Entry&>().view());
    using reference = value_type;
    using pointer = void;
    using iterator_category = std::input_iterator_tag;

    Iterator() = default;
    Iterator(const Pages* all, size_t page, size_t index) : all_(all), page_(page) {
      if (page < all->page_count()) rest_ = all->page(page).subspan(index);
      turn_page();
    }

    value_type operator*() const { return entry().view(); }
    Iterator& operator++() {
      rest_ = rest_.subspan(1);
      turn_page();
      return *this;
    }
    Iterator operator++(int) {
      const Iterator before = *this;
      ++*this;
      return before;
    }
    bool operator==(const Iterator& other) const { return rest_.data() == other.rest_.data(); }

   private:
    friend Pages;

    [[nodiscard]] const Entry& entry() const { return rest_.front(); }
    void turn_page() {
      if (rest_.empty()) rest_ = ++page_ < all_->page_count() ? all_->page(page_) : std::span<const Entry>();
    }

    const Pages* all_ = nullptr;
    size_t page_ = 0;
    std::span<const Entry> rest_;  // of that page; null at the end
  };

  Pages() = default;
  Pages(const Pages&) = default;
  Pages& operator=(const Pages&) = default;
  Pages(Pages&& other) noexcept { *this = std::move(other); }
  Pages& operator=(Pages&& other) noexcept {
    size_ = std::exchange(other.size_, 0);
    root_ = std::move(other.root_);
    few_ = std::move(other.few_);
    return *this;
  }
  ~Pages() = default;

  [[nodiscard]] Iterator begin() const { return {this, 0, 0}; }
  [[nodiscard]] Iterator end() const { return {}; }
  [[nodiscard]] size_t size() const { return size_; }
  [[nodiscard]] bool empty() const { return size_ == 0; }
  [[nodiscard]] bool contains(const Key& key) const { return find_entry(key) != nullptr; }
  [[nodiscard]] Key first_key() const { return page(0).front().key; }
  [[nodiscard]] Key last_key() const { return page(page_count() - 1).back().key; }

  [[nodiscard]] Iterator lower_bound(const Key& key) const {
    const Place place = locate(key);
    return {this, place.page, place.index};
  }
  [[nodiscard]] Iterator upper_bound(const Key& key) const {
    const Place place = locate(key);
    return {this, place.page, place.index + (place.found != nullptr ? 1 : 0)};
  }

  // The keys that were added, removed or touched since `copy` was made. Pages that the two share are skipped.
  void visit_changes(const Pages& copy, const auto& visit) const {
    if (!is_few() && root_.is_same_as(copy.root_)) return;
    Iterator ours = begin();
    Iterator theirs = copy.begin();
    while (ours != end() || theirs != copy.end()) {
      if (theirs == copy.end() || (ours != end() && ours.entry().key < theirs.entry().key)) {
        visit(ours++.entry().key);
      } else if (ours == end() || theirs.entry().key < ours.entry().key) {
        visit(theirs++.entry().key);
      } else if (ours == theirs) {
        ours = {this, ours.page_ + 1, 0};
        theirs = {&copy, theirs.page_ + 1, 0};
      } else {
        if (!ours.entry().is_same_as(theirs++.entry())) visit(ours.entry().key);
        ++ours;
      }
    }
  }

  void clear() { *this = {}; }

  // Returns whether it was there.
  bool erase(const Key& key) {
    const Place place = locate(key);
    if (place.found == nullptr) return false;
    --size_;
    if (is_few()) {
      std::shift_left(few_.begin() + place.index, few_.end(), 1);
      few_.back() = {};
      return true;
    }
    Entries& entries = edit_page(place.page);
    entries.erase(entries.begin() + place.index);
    if (entries.size() < entries.capacity() / 4) entries.shrink_to_fit();
    if (entries.empty()) root_.edit().erase(root_->begin() + place.page);
    if (size_ == 0) root_ = {};
    return true;
  }

 protected:
  [[nodiscard]] bool is_few() const { return root_.is_blank(); }

  [[nodiscard]] const Entry* find_entry(const Key& key) const { return locate(key).found; }

  Entry* edit_entry(const Key& key) {
    const Place place = locate(key);
    if (place.found == nullptr) return nullptr;
    return is_few() ? &few_[place.index] : &edit_page(place.page)[place.index];
  }

  void edit_all(const auto& edit) {
    if (is_few()) std::ranges::for_each(std::span(few_).first(size_), edit);
    for (size_t page = 0; page < root_->size(); ++page) std::ranges::for_each(edit_page(page), edit);
  }

  // Returns whether it is new.
  bool add_entry(const Key& key) {
    Place place = locate(key);
    if (place.found != nullptr) return false;
    if (is_few() && size_ < kFew) {
      std::shift_right(few_.begin() + place.index, few_.end(), 1);
      few_[place.index] = {key};
    } else {
      if (is_few()) {
        root_.edit().push_back({key, {}});
        edit_page(0).assign(std::make_move_iterator(few_.begin()), std::make_move_iterator(few_.end()));
      }
      if (page(place.page).size() == kEntriesInAPage) place = split(place, key);
      Entries& entries = edit_page(place.page);
      entries.insert(entries.begin() + place.index, Entry{key});
    }
    ++size_;
    return true;
  }

 private:
  struct Place {
    size_t page = 0;
    size_t index = 0;
    const Entry* found = nullptr;
  };

  [[nodiscard]] size_t page_count() const { return is_few() ? 1 : root_->size(); }
  [[nodiscard]] std::span<const Entry> page(size_t page) const {
    return is_few() ? std::span(few_).first(size_) : std::span(*(*root_)[page].entries);
  }

  [[nodiscard]] Place locate(const Key& key) const {
    if (!is_few()) return search_pages(key);
    size_t index = 0;
    while (index < size_ && few_[index].key < key) ++index;
    return {0, index, index < size_ && few_[index].key == key ? &few_[index] : nullptr};
  }

  [[nodiscard]] Place search_pages(const Key& key) const {
    const size_t number =
        count_leading(std::span(*root_).subspan(1), [&](const Page& each) { return each.from <= key; });
    const std::span<const Entry> entries = page(number);
    const size_t index = count_leading(entries, [&](const Entry& each) { return each.key < key; });
    return {number, index, index < entries.size() && entries[index].key == key ? &entries[index] : nullptr};
  }

  Entries& edit_page(size_t page) { return root_.edit()[page].entries.edit(); }

  // Returns the key's new place. Keys that come in order leave their pages full.
  Place split(Place place, const Key& key) {
    Root& pages = root_.edit();
    const bool is_last = place.page + 1 == pages.size() && place.index == kEntriesInAPage;
    Page upper{key, {}};
    if (!is_last) {
      Entries& lower = edit_page(place.page);
      const auto middle = lower.begin() + kEntriesInAPage / 2;
      upper.from = middle->key;
      upper.entries.edit().assign(std::make_move_iterator(middle), std::make_move_iterator(lower.end()));
      lower.erase(middle, lower.end());
    }
    pages.insert(pages.begin() + place.page + 1, std::move(upper));
    return locate(key);
  }

  size_t size_ = 0;
  CopyOnWrite<Root> root_;  // from when they are more than a few, until there are none
  std::array<Entry, kFew> few_{};
};

// Leads straight to values that no other map shares, and so forgets them all when its map is copied. It
// starts to fetch the whole of a value that it finds.
template <class Key, class Value>
class Shortcuts {
 public:
  Shortcuts() = default;
  Shortcuts(const Shortcuts& other) { other.known_.reset(); }
  Shortcuts& operator=(const Shortcuts& other) {
    if (this != &other) *this = Shortcuts(other);
    return *this;
  }
  Shortcuts(Shortcuts&&) noexcept = default;
  Shortcuts& operator=(Shortcuts&&) noexcept = default;
  ~Shortcuts() = default;

  [[nodiscard]] Value* find(const Key& key) const {
    if (!known_) return nullptr;
    return known_->last != nullptr && known_->last_key == key ? known_->last : fetch(key);
  }
  void add(const Key& key, Value* value) {
    if (!known_) known_ = std::make_unique<Known>();
    if (known_->few.size() == kMostUnsharded) *known_ = {.shards = std::vector<Values>(kShards)};
    known_->shard_of(key)[key] = value;
  }
  void erase(const Key& key) {
    if (known_ && known_->shard_of(key).erase(key) != 0) known_->last = nullptr;
  }

 private:
  using Values = absl::flat_hash_map<Key, Value*>;

  // A hash table grows in one step, which would outlast a slice. So a large one is forgotten, and cut up.
  static constexpr size_t kMostUnsharded = 7000;
  static constexpr size_t kShards = 32;

  struct Known {
    Values& shard_of(const Key& key) {
      return shards.empty() ? few : shards[(absl::Hash<Key>()(key) >> 48) % kShards];
    }

    Key last_key{};
    Value* last = nullptr;
    Values few;
    std::vector<Values> shards;
  };

  [[gnu::noinline]] Value* fetch(const Key& key) const {
    const Values& values = known_->shard_of(key);
    const auto found = values.find(key);
    if (found == values.end()) return nullptr;
    prefetch_between(found->second, found->second + 1);
    known_->last_key = key;
    return known_->last = found->second;
  }

  mutable std::unique_ptr<Known> known_;
};

// For values that move as their neighbours come and go.
template <class Key, class Value>
struct NoShortcuts {
  static Value* find(const Key& /*key*/) { return nullptr; }
  static void add(const Key& /*key*/, Value* /*value*/) {}
  static void erase(const Key& /*key*/) {}
};

template <class Key>
struct SetEntry {
  Key key;

  [[nodiscard]] Key view() const { return key; }
  [[nodiscard]] bool is_same_as(const SetEntry& other) const { return key == other.key; }
};

template <class T>
struct InPlace {
  T value{};

  const T& operator*() const { return value; }
  T& edit() { return value; }
  [[nodiscard]] bool is_same_as(const InPlace& other) const { return value == other.value; }
};

template <class Key, class Value>
struct MapEntry {
  Key key;
  std::conditional_t<std::is_trivially_copyable_v<Value>, InPlace<Value>, CopyOnWrite<Value>> value{};

  [[nodiscard]] std::pair<Key, const Value&> view() const { return {key, *value}; }
  [[nodiscard]] bool is_same_as(const MapEntry& other) const { return value.is_same_as(other.value); }
};

}  // namespace paged_detail

template <class Key>
class PagedSet : public paged_detail::Pages<Key, paged_detail::SetEntry<Key>> {
 public:
  using value_type = Key;

  // Returns whether it is new.
  bool insert(const Key& key) { return this->add_entry(key); }
  void insert(const typename PagedSet::Iterator& /*hint*/, const Key& key) { insert(key); }
};

template <class Key, class Value>
class PagedMap : public paged_detail::Pages<Key, paged_detail::MapEntry<Key, Value>> {
 public:
  using key_type = Key;
  using mapped_type = Value;

  [[nodiscard]] const Value* find(const Key& key) const {
    if (const Value* known = shortcuts_.find(key)) return known;
    const auto* entry = this->find_entry(key);
    return entry != nullptr ? &*entry->value : nullptr;
  }
  Value* find(const Key& key) {
    Value* known = shortcuts_.find(key);
    return known != nullptr ? known : search(key);
  }
  [[nodiscard]] bool contains(const Key& key) const { return find(key) != nullptr; }

  bool erase(const Key& key) {
    shortcuts_.erase(key);
    return PagedMap::Pages::erase(key);
  }
  void clear() { *this = {}; }

  [[nodiscard]] const Value& at(const Key& key) const { return existing(find(key)); }
  Value& at(const Key& key) { return existing(find(key)); }

  Value& operator[](const Key& key) {
    if (Value* found = find(key)) return *found;
    this->add_entry(key);
    return *search(key);
  }
  void fill(const Value& value) {
    this->edit_all([&](auto& entry) { entry.value.edit() = value; });
  }
  void insert(const typename PagedMap::Iterator& /*hint*/, std::pair<Key, Value> entry) {
    (*this)[entry.first] = std::move(entry.second);
  }

 private:
  static auto& existing(auto* value) {
    PERCH_CHECK(value != nullptr);
    return *value;
  }

  Value* search(const Key& key) {
    auto* entry = this->edit_entry(key);
    if (entry == nullptr) return nullptr;
    Value* value = &entry->value.edit();
    if (!this->is_few()) shortcuts_.add(key, value);
    return value;
  }

  std::conditional_t<std::is_trivially_copyable_v<Value>, paged_detail::NoShortcuts<Key, Value>,
                     paged_detail::Shortcuts<Key, Value>>
      shortcuts_;
};

}  // namespace perch::border
