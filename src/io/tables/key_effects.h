#pragma once

// Which routes a change of each config key may take away. A key that is not listed may take away any, which
// is safe but ends all of a recovering customer's last routes. A test fails for such a key.

#include <cstdint>
#include <optional>
#include <string_view>

namespace perch::io {

enum class KeyEffect : uint8_t {
  none,
  own_routes,  // those of the neighbour or the static route that has the key
  modelled,    // route_sources.cc reads it by name
  nested,      // its own keys say
  all_routes,
};

// By the names of config/schema.h.
std::optional<KeyEffect> listed_effect(std::string_view structure, std::string_view key);

}  // namespace perch::io
