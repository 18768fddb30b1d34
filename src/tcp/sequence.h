#pragma once

#include <compare>
#include <cstdint>

namespace perch::tcp {

// A place in a byte stream, modulo 2^32 (RFC 9293, 3.4). Order has meaning only between places that are less
// than 2^31 apart, so check a peer's number with within() before comparing it.
struct Sequence {
  uint32_t value = 0;

  constexpr Sequence operator+(uint32_t bytes) const { return {value + bytes}; }
  constexpr Sequence operator-(uint32_t bytes) const { return {value - bytes}; }
  constexpr uint32_t operator-(Sequence earlier) const { return value - earlier.value; }

  // Both ends included.
  [[nodiscard]] constexpr bool within(Sequence first, Sequence last) const {
    return *this - first <= last - first;
  }

  constexpr bool operator==(const Sequence&) const = default;
  constexpr std::strong_ordering operator<=>(Sequence other) const {
    return static_cast<int32_t>(value - other.value) <=> 0;
  }
};

struct Range {
  Sequence begin;
  Sequence end;

  bool operator==(const Range&) const = default;
};

}  // namespace perch::tcp
