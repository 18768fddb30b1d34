#pragma once

// Text that somebody else has chosen, made fit to show. In a log, put it and any other text into a field with
// fmt's {:?}, which quotes and escapes it.

#include <cstdint>
#include <string>
#include <string_view>

namespace perch {

// Keeps UTF-8 of any script. A malformed byte, and a character that could steer a terminal, end the line or
// turn the rest of it around, become '?'. What exceeds `max_bytes` is cut between characters, and becomes
// "...".
[[nodiscard]] std::string legible(std::string_view text, size_t max_bytes = SIZE_MAX);

}  // namespace perch
