#pragma once

// How two configs differ, key by key. Items of a list are matched by name, address or prefix, so one that is
// inserted does not make all after it look changed.

#include <nlohmann/json.hpp>

#include "config/site.h"

namespace perch::config {

struct Difference {
  std::string path;       // as in neighbours[10.0.0.2].hold_s
  nlohmann::json before;  // null if it is absent, or has its default
  nlohmann::json after;
};

// Either may be null. No secret is shown, but that one has changed is.
[[nodiscard]] std::vector<Difference> diff(const Customer* before, const Customer* after);
[[nodiscard]] std::vector<Difference> diff(const Site* before, const Site* after);

}  // namespace perch::config
