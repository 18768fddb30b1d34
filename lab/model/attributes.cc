#include "lab/model/attributes.h"

#include <algorithm>

#include <fmt/format.h>

namespace perch::lab {

void Attributes::add_community(uint32_t community) {
  const auto at = std::lower_bound(communities.begin(), communities.end(), community);
  if (at == communities.end() || *at != community) communities.insert(at, community);
}

std::string community_text(uint32_t community) {
  return fmt::format("{}:{}", community >> 16, community & 0xffff);
}

std::string to_string(const Attributes& attributes) {
  std::string text =
      fmt::format("path [{}] origin {}", fmt::join(attributes.as_path, " "), attributes.origin);
  if (attributes.med) text += fmt::format(" med {}", *attributes.med);
  if (attributes.local_pref) text += fmt::format(" local_pref {}", *attributes.local_pref);
  for (const uint32_t community : attributes.communities) text += " " + community_text(community);
  return text;
}

}  // namespace perch::lab
