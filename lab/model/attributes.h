#pragma once

#include <optional>
#include <string>

#include <boost/container/small_vector.hpp>

namespace perch::lab {

// The path attributes that policies read and write.
struct Attributes {
  uint8_t origin = 0;
  std::optional<uint32_t> med;
  std::optional<uint32_t> local_pref;
  boost::container::small_vector<uint32_t, 12> as_path;
  boost::container::small_vector<uint32_t, 8> communities;  // ascending

  void add_community(uint32_t community);
  bool operator==(const Attributes&) const = default;
};

std::string community_text(uint32_t community);  // "65000:7"
std::string to_string(const Attributes& attributes);

}  // namespace perch::lab
