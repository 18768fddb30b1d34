#include "base/legible.h"

#include <boost/locale/utf.hpp>

namespace perch {
namespace {

namespace utf = boost::locale::utf;

bool is_legible(utf::code_point c) {
  const bool is_control = c < 0x20 || (c >= 0x7f && c <= 0x9f);
  const bool ends_or_turns_line = (c >= 0x2028 && c <= 0x202e) || (c >= 0x2066 && c <= 0x2069);
  return !is_control && !ends_or_turns_line;
}

}  // namespace

std::string legible(std::string_view text, size_t max_bytes) {
  std::string shown;
  while (!text.empty()) {
    const auto* end = text.begin();
    const utf::code_point c = utf::utf_traits<char>::decode(end, text.end());
    const bool is_malformed = c == utf::illegal || c == utf::incomplete;
    const size_t length = is_malformed ? 1 : static_cast<size_t>(end - text.begin());
    const std::string_view next = !is_malformed && is_legible(c) ? text.substr(0, length) : "?";
    if (shown.size() + next.size() > max_bytes) return shown + "...";
    shown += next;
    text.remove_prefix(length);
  }
  return shown;
}

}  // namespace perch
