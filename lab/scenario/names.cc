#include "lab/scenario/names.h"

#include <array>

#include <absl/strings/numbers.h>
#include <fmt/format.h>

namespace perch::lab {
namespace {

constexpr std::array<std::string_view, 5> kRoleNames{"controller", "io", "host", "reflector", "customers"};

}  // namespace

std::string_view to_string(Role role) { return kRoleNames[static_cast<size_t>(role)]; }

std::string local_name(NodeName node) {
  if (node.role == Role::customers) return "customers";
  return fmt::format("{}-{}", to_string(node.role), node.number);
}

std::string to_string(NodeName node) {
  return node.site == 0 ? local_name(node) : fmt::format("site-{}/{}", node.site, local_name(node));
}

std::optional<NodeName> parse_local_name(std::string_view text, uint32_t site) {
  uint32_t number = 0;
  const std::string digits(text.substr(text.rfind('-') + 1));
  if (text != "customers" && !absl::SimpleAtoi(digits, &number)) return std::nullopt;
  for (size_t role = 0; role < kRoleNames.size(); ++role) {
    const NodeName node{site, static_cast<Role>(role), number};
    if (local_name(node) == text) return node;
  }
  return std::nullopt;
}

}  // namespace perch::lab
