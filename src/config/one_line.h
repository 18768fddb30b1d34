#pragma once

// The one rule for text that people write for people: descriptions, comments and messages.

#include <string>
#include <string_view>

namespace perch::config {

inline constexpr size_t kMaxDescriptionBytes = 240;  // RFC 9003 allows a shutdown message 255

// UTF-8 with no control character, and none that YAML refuses or takes for the end of a line.
[[nodiscard]] bool is_one_line(std::string_view text, size_t max_bytes);
[[nodiscard]] std::string one_line_rule(size_t max_bytes);  // for a refusal

// The characters beyond ASCII that is_one_line() refuses. A stored shutdown message may have them, since
// `perch disable` has not always refused them. Each of their bytes becomes a space, so all others keep their
// places.
[[nodiscard]] bool has_unicode_controls(std::string_view text);
[[nodiscard]] std::string without_unicode_controls(std::string text);

}  // namespace perch::config
