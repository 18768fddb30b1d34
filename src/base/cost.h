#pragma once

// Estimates of CPU time and of memory, for work that is done in slices and charged to a customer.

#include <bit>
#include <cstddef>
#include <cstdint>

namespace perch {

// CPU time in nominal nanoseconds. It is computed from sizes and never read from a clock, so a shadow ends
// each slice at the same point as its owner.
using Cost = uint64_t;
inline constexpr Cost kMicrosecond = 1000;
inline constexpr Cost kMillisecond = 1000 * kMicrosecond;
inline constexpr Cost kUnlimited = Cost{1} << 60;

// What jemalloc sets aside for a request: multiples of 16 bytes, and from 128 on four sizes to each doubling.
constexpr size_t allocated_size(size_t requested) {
  const size_t step = requested <= 128 ? 16 : std::bit_floor(requested - 1) / 4;
  return (requested + step - 1) & ~(step - 1);
}

// The heap block of a vector or a string, without what its elements point to.
constexpr size_t allocated_size_of(const auto& container) {
  return allocated_size(container.capacity() * sizeof(*container.data()));
}

}  // namespace perch
