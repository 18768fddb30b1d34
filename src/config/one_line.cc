#include "config/one_line.h"

#include <algorithm>
#include <array>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

namespace perch::config {
namespace {

bool is_ascii(uint8_t byte) { return byte < 0x80; }
bool is_ascii_control(uint8_t byte) { return byte < ' ' || byte == 0x7f; }

// The length of the C1 control, separator of lines or noncharacter that starts at `at`. Zero if none does.
size_t unicode_control_at(std::string_view text, size_t at) {
  constexpr std::array<std::string_view, 4> kOfThreeBytes{"\u2028", "\u2029", "\ufffe", "\uffff"};
  if (is_ascii(text[at])) return 0;
  if (const auto two = text.substr(at, 2); two >= "\xc2\x80" && two <= "\xc2\x9f") return 2;
  return std::ranges::count(kOfThreeBytes, text.substr(at, 3)) != 0 ? 3 : 0;
}

// The two ways of printing differ only in what they do with a malformed byte.
bool is_utf8(std::string_view text) {
  using Json = nlohmann::json;
  const auto printed = [&](Json::error_handler_t way) { return Json(text).dump(-1, ' ', false, way); };
  return std::ranges::all_of(text, is_ascii) ||
         printed(Json::error_handler_t::ignore) == printed(Json::error_handler_t::replace);
}

}  // namespace

bool is_one_line(std::string_view text, size_t max_bytes) {
  return text.size() <= max_bytes && std::ranges::none_of(text, is_ascii_control) &&
         !has_unicode_controls(text) && is_utf8(text);
}

std::string one_line_rule(size_t max_bytes) {
  return fmt::format("must be one line of up to {} bytes, with no control character", max_bytes);
}

bool has_unicode_controls(std::string_view text) {
  for (size_t at = 0; at < text.size(); ++at) {
    if (unicode_control_at(text, at) != 0) return true;
  }
  return false;
}

std::string without_unicode_controls(std::string text) {
  for (size_t at = 0; at < text.size(); ++at) std::fill_n(&text[at], unicode_control_at(text, at), ' ');
  return text;
}

}  // namespace perch::config
