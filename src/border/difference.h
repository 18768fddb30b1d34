#pragma once

// What has changed in a large structure since it was copied, found in time that follows the changes. The
// structures are those of pour.h, and a difference is two more of the same type:
//
// - `gone` has the keys that were removed. An entry whose parts are all empty has gone as a whole.
// - `changed` has the keys that were added, and the values that were touched, each with only the new and
//   touched entries of its parts.
//
// Removing the first from the copy, and pouring the second into it, makes it equal to the original again.

#include "border/pour.h"

namespace perch::border {

class Difference {
 public:
  template <class Key>
  static void find(const PagedSet<Key>& before, const PagedSet<Key>& after, PagedSet<Key>& gone,
                   PagedSet<Key>& changed) {
    after.visit_changes(before, [&](const Key& key) { (after.contains(key) ? changed : gone).insert(key); });
  }

  template <class Key, class Value>
  static void find(const PagedMap<Key, Value>& before, const PagedMap<Key, Value>& after,
                   PagedMap<Key, Value>& gone, PagedMap<Key, Value>& changed) {
    after.visit_changes(before, [&](const Key& key) {
      const Value* was = before.find(key);
      const Value* is = after.find(key);
      if (is == nullptr) {
        gone[key] = {};
      } else if (was == nullptr) {
        changed[key] = *is;
      } else {
        Value lost{};
        find(*was, *is, lost, changed[key]);
        if (!is_bare(lost)) gone[key] = std::move(lost);
      }
    });
  }

  template <class T>
  static void find(const T& before, const T& after, T& gone, T& changed) {
    changed = after;
    if constexpr (requires { gone.parts(); }) {
      T was = before;
      const auto narrow = [](const auto& old_part, auto& gone_part, auto& part) {
        find(old_part, std::exchange(part, {}), gone_part, part);
      };
      for_each_part(narrow, was, gone, changed);
    }
  }

  template <class Key>
  static void remove(PagedSet<Key>& gone, PagedSet<Key>& from) {
    for (const Key key : gone) from.erase(key);
  }

  template <class Key, class Value>
  static void remove(PagedMap<Key, Value>& gone, PagedMap<Key, Value>& from) {
    for (; !gone.empty(); gone.erase(gone.first_key())) {
      const Key key = gone.first_key();
      if (is_bare(gone.at(key))) {
        from.erase(key);
      } else if (Value* value = from.find(key)) {
        remove(gone.at(key), *value);
      }
    }
  }

  template <class T>
  static void remove(T& gone, T& from) {
    if constexpr (requires { gone.parts(); })
      for_each_part([](auto& gone_part, auto& part) { remove(gone_part, part); }, gone, from);
  }

 private:
  template <class T>
  static bool is_bare(T& value) {
    if constexpr (requires { value.parts(); }) {
      return std::apply([](const auto&... part) { return (part.empty() && ...); }, value.parts());
    } else if constexpr (requires { value.first_key(); }) {
      return value.empty();
    } else {
      return true;
    }
  }

  template <size_t Index = 0, class T>
  static void for_each_part(const auto& act, T& first, auto&... others) {
    if constexpr (Index < std::tuple_size_v<decltype(first.parts())>) {
      act(std::get<Index>(first.parts()), std::get<Index>(others.parts())...);
      for_each_part<Index + 1>(act, first, others...);
    }
  }
};

}  // namespace perch::border
