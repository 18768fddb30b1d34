#pragma once

// The report is JSON in the order of its writing. Its numbers have three decimals.

#include <cmath>

#include <nlohmann/json.hpp>

#include "lab/model/plan.h"

namespace perch::lab {

using Report = nlohmann::ordered_json;

inline double rounded(double value) { return std::round(value * 1000) / 1000; }
inline double rounded_s(Duration span) { return rounded(to_seconds(span)); }
inline double rounded_ms(Duration span) { return rounded(to_millis(span)); }
inline double rounded_us(Duration span) { return std::round(to_millis(span) * 1000); }

// "branch-7", or "site-3/branch-7".
inline std::string full_name(const CustomerPlan& customer) {
  return customer.name.site == 0 ? customer.local_name
                                 : fmt::format("site-{}/{}", customer.name.site, customer.local_name);
}

}  // namespace perch::lab
