#pragma once

// Large communities of the site's AS, by their second number. They carry to an ASBR what eBGP would lose.

#include <cstdint>

namespace perch::bgp {

inline constexpr uint32_t kPreferenceFunction = 4364;  // the third number is one of the two below
inline constexpr uint32_t kLowPreference = 50;
inline constexpr uint32_t kHighPreference = 200;
inline constexpr uint32_t kSiteFunction = 4365;  // the third is that of the site which the route has left

}  // namespace perch::bgp
