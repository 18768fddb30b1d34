#pragma once

#include <compare>
#include <cstdint>
#include <type_traits>

#include "base/circuit_key.h"

namespace perch {

// Unique in its site and never reused.
enum class CustomerId : uint32_t {};

// Fences a customer's owner. Zero is below every real epoch.
enum class Epoch : uint32_t {};

// One run of one process, drawn at random when it starts. Zero is nobody.
enum class Incarnation : uint64_t {};

// Orders the versions of a customer's config.
enum class Revision : uint64_t {};

template <class Id>
requires std::is_enum_v<Id>
constexpr auto raw(Id id) { return static_cast<std::underlying_type_t<Id>>(id); }

// A place in a customer's journal: batch number `index`, written by the owner at `epoch`.
struct Position {
  Epoch epoch{};
  uint64_t index = 0;

  auto operator<=>(const Position&) const = default;
};

}  // namespace perch
