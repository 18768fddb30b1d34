#include "security/identity.h"

#include <algorithm>

#include <absl/strings/ascii.h>

namespace perch::security {

bool is_name(std::string_view text) {
  constexpr size_t kMaxLength = 63;
  const auto allowed = [](char c) { return absl::ascii_isalnum(c) || c == '-' || c == '_' || c == '.'; };
  return !text.empty() && text.size() <= kMaxLength && absl::ascii_isalnum(text[0]) &&
         std::ranges::all_of(text, allowed);
}

}  // namespace perch::security
