#pragma once

// An ordered set and map that are copied in constant time. A copy shares all with the original, and whichever
// of them changes first copies the list of pages, the one page and the one value that it touches.
//
// So a border can be set aside as it is, and a walk can take a set of tables as its list of what is left to
// do. A change ends all iterators. References to a map's values last, unless the values are plain numbers or
// structures of them.

#include <algorithm>
#include <memory>
#include <utility>

#include <absl/container/inlined_vector.h>

#include "base/check.h"

namespace perch::border {

template <class T>
class CopyOnWrite {
 public:
  const T& operator*() const { return value_ ? *value_ : blank(); }
  const T* operator->() const { return &**this; }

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

namespace paged_detail {

// An `Entry` has a `key`, and a view() for iterators.
template <class Key, class Entry>
class Pages {
  static constexpr size_t kEntriesInAPage = 128;

  using Entries = absl::InlinedVector<Entry, 1>;

  struct Page {
    Key from;  // no key of an earlier page is as high
    CopyOnWrite<Entries> entries;
  };

  struct Root {
    absl::InlinedVector<Page, 1> pages;  // none is empty
    size_t size = 0;
  };

 public:
  class Iterator {
   public:
    using difference_type = ptrdiff_t;
    using value_type = decltype(std::declval<const Entry&>().view());
    using reference = value_type;
    using pointer = void;
    using iterator_category = std::input_iterator_tag;

    Iterator() = default;
    Iterator(const Root* root, size_t page, size_t index) : root_(root), page_(page), index_(index) {
      turn_page();
    }

    value_type operator*() const { return entry().view(); }
    Iterator& operator++() {
      ++index_;
      turn_page();
      return *this;
    }
    Iterator operator++(int) { return std::exchange(*this, Iterator(root_, page_, index_ + 1)); }
    bool operator==(const Iterator&) const = default;

   private:
    friend Pages;

    [[nodiscard]] const Entry& entry() const { return (*root_->pages[page_].entries)[index_]; }
    void turn_page() {
      if (page_ == root_->pages.size() || index_ < root_->pages[page_].entries->size()) return;
      ++page_;
      index_ = 0;
    }

    const Root* root_ = nullptr;
    size_t page_ = 0;
    size_t index_ = 0;
  };

  [[nodiscard]] Iterator begin() const { return {&*root_, 0, 0}; }
  [[nodiscard]] Iterator end() const { return {&*root_, root_->pages.size(), 0}; }
  [[nodiscard]] size_t size() const { return root_->size; }
  [[nodiscard]] bool empty() const { return size() == 0; }
  [[nodiscard]] bool contains(const Key& key) const { return locate(key).is_found; }
  [[nodiscard]] Key first_key() const { return root_->pages.front().entries->front().key; }
  [[nodiscard]] Key last_key() const { return root_->pages.back().entries->back().key; }

  [[nodiscard]] Iterator lower_bound(const Key& key) const {
    const Place place = locate(key);
    return {&*root_, place.page, place.index};
  }
  [[nodiscard]] Iterator upper_bound(const Key& key) const {
    const Place place = locate(key);
    return {&*root_, place.page, place.index + (place.is_found ? 1 : 0)};
  }

  // The keys that were added, removed or touched since `copy` was made. Pages that the two share are skipped.
  void visit_changes(const Pages& copy, const auto& visit) const {
    if (root_.is_same_as(copy.root_)) return;
    Iterator ours = begin();
    Iterator theirs = copy.begin();
    while (ours != end() || theirs != copy.end()) {
      if (theirs == copy.end() || (ours != end() && ours.entry().key < theirs.entry().key)) {
        visit(ours++.entry().key);
      } else if (ours == end() || theirs.entry().key < ours.entry().key) {
        visit(theirs++.entry().key);
      } else if (&ours.entry() == &theirs.entry()) {
        ours = {&*root_, ours.page_ + 1, 0};
        theirs = {&*copy.root_, theirs.page_ + 1, 0};
      } else {
        if (!ours.entry().is_same_as(theirs++.entry())) visit(ours.entry().key);
        ++ours;
      }
    }
  }

  void clear() { root_ = {}; }

  // Returns whether it was there.
  bool erase(const Key& key) {
    const Place place = locate(key);
    if (!place.is_found) return false;
    Entries& entries = edit_page(place.page);
    entries.erase(entries.begin() + place.index);
    if (entries.size() < entries.capacity() / 4) entries.shrink_to_fit();
    Root& root = root_.edit();
    if (entries.empty()) root.pages.erase(root.pages.begin() + place.page);
    if (--root.size == 0) clear();
    return true;
  }

 protected:
  [[nodiscard]] const Entry* find_entry(const Key& key) const {
    const Place place = locate(key);
    return place.is_found ? &(*root_->pages[place.page].entries)[place.index] : nullptr;
  }

  Entry* edit_entry(const Key& key) {
    const Place place = locate(key);
    return place.is_found ? &edit_page(place.page)[place.index] : nullptr;
  }

  void edit_all(const auto& edit) {
    for (size_t page = 0; page < root_->pages.size(); ++page) std::ranges::for_each(edit_page(page), edit);
  }

  // The key must be new.
  Entry& add_entry(const Key& key) {
    Place place = locate(key);
    Root& root = root_.edit();
    ++root.size;
    if (root.pages.empty()) root.pages.push_back({key, {}});
    if (root.pages[place.page].entries->size() == kEntriesInAPage) place = split(place, key);
    Entries& entries = edit_page(place.page);
    return *entries.insert(entries.begin() + place.index, Entry{key});
  }

 private:
  struct Place {
    size_t page = 0;
    size_t index = 0;
    bool is_found = false;
  };

  [[nodiscard]] Place locate(const Key& key) const {
    const auto& pages = root_->pages;
    if (pages.empty()) return {};
    const Page* page = std::ranges::upper_bound(pages.begin() + 1, pages.end(), key, {}, &Page::from) - 1;
    const Entries& entries = *page->entries;
    const Entry* entry = std::ranges::lower_bound(entries, key, {}, &Entry::key);
    return {static_cast<size_t>(page - pages.begin()), static_cast<size_t>(entry - entries.begin()),
            entry != entries.end() && entry->key == key};
  }

  Entries& edit_page(size_t page) { return root_.edit().pages[page].entries.edit(); }

  // Returns the key's new place. Keys that come in order leave their pages full.
  Place split(Place place, const Key& key) {
    auto& pages = root_.edit().pages;
    Page upper{key, {}};
    if (place.page + 1 < pages.size() || place.index < kEntriesInAPage) {
      Entries& lower = edit_page(place.page);
      Entry* const middle = lower.begin() + kEntriesInAPage / 2;
      upper.from = middle->key;
      upper.entries.edit().assign(std::make_move_iterator(middle), std::make_move_iterator(lower.end()));
      lower.erase(middle, lower.end());
    }
    pages.insert(pages.begin() + place.page + 1, std::move(upper));
    return locate(key);
  }

  CopyOnWrite<Root> root_;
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
  bool insert(const Key& key) {
    if (this->contains(key)) return false;
    this->add_entry(key);
    return true;
  }
  void insert(const typename PagedSet::Iterator& /*hint*/, const Key& key) { insert(key); }
};

template <class Key, class Value>
class PagedMap : public paged_detail::Pages<Key, paged_detail::MapEntry<Key, Value>> {
 public:
  using key_type = Key;
  using mapped_type = Value;

  [[nodiscard]] const Value* find(const Key& key) const {
    const auto* entry = this->find_entry(key);
    return entry != nullptr ? &*entry->value : nullptr;
  }
  Value* find(const Key& key) {
    auto* entry = this->edit_entry(key);
    return entry != nullptr ? &entry->value.edit() : nullptr;
  }

  [[nodiscard]] const Value& at(const Key& key) const { return existing(find(key)); }
  Value& at(const Key& key) { return existing(find(key)); }

  Value& operator[](const Key& key) {
    Value* found = find(key);
    return found != nullptr ? *found : this->add_entry(key).value.edit();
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
};

}  // namespace perch::border
