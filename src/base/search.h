#pragma once

#include <vector>

namespace perch {

// Where `value` is in a sorted vector, or null. Packets look for values that no branch predictor can guess,
// so unlike std::lower_bound this does not branch on them.
template <class T>
const T* find_sorted(const std::vector<T>& sorted, T value) {
  if (sorted.empty()) return nullptr;
  const T* first = sorted.data();
  for (size_t size = sorted.size(); size > 1; size -= size / 2) {
    first += (size / 2) & -static_cast<size_t>(first[size / 2] <= value);
  }
  return *first == value ? first : nullptr;
}

}  // namespace perch
