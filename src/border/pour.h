#pragma once

// Moves a large structure into another, a slice at a time. Poured into a blank one, it yields a slice to send
// or to free. Slices that are poured into one structure, in their order, make the original again.
//
// A structure names the paged sets and maps in it by `parts()`. Its other fields go with the last of those.

#include <tuple>

#include "base/cost.h"
#include "border/paged.h"

namespace perch::border {

class Pourer {
 public:
  // Costs are those of saving or loading what is poured. A value that is more than a few numbers says what
  // its fields cost by `copy_cost()`.
  explicit Pourer(Cost allowance) : allowance_(allowance) {}

  // Each returns whether it has moved all that was left.
  template <class Key>
  bool pour(PagedSet<Key>& from, PagedSet<Key>& to) {
    return pour_entries(from, [&](const Key& key) {
      to.insert(key);
      return true;
    });
  }

  template <class Key, class Value>
  bool pour(PagedMap<Key, Value>& from, PagedMap<Key, Value>& to) {
    return pour_entries(from, [&](const Key& key) { return pour(from.at(key), to[key]); });
  }

  template <class T>
  bool pour(T& from, T& to) {
    if constexpr (requires { from.parts(); }) {
      auto emptied = from.parts();
      auto filled = to.parts();
      if (!pour_each(emptied, filled, std::make_index_sequence<std::tuple_size_v<decltype(filled)>>()))
        return false;
      emptied.swap(filled);  // so that they come back with the other fields
    }
    if constexpr (requires { from.copy_cost(); }) spent_ += from.copy_cost();
    to = std::move(from);
    return true;
  }

 private:
  static constexpr Cost kEntryCost = 200;

  bool pour_entries(auto& from, const auto& pour_entry) {
    for (; !from.empty() && spent_ <= allowance_; spent_ += kEntryCost) {
      const auto key = from.first_key();
      if (!pour_entry(key)) return false;
      from.erase(key);
    }
    return from.empty();
  }

  template <size_t... Index>
  bool pour_each(auto& from, auto& to, std::index_sequence<Index...> /*indexes*/) {
    return (pour(std::get<Index>(from), std::get<Index>(to)) && ...);
  }

  Cost allowance_;
  Cost spent_ = 0;
};

}  // namespace perch::border
