#pragma once

#include <functional>

#include <absl/functional/function_ref.h>

#include "fib/update.h"

namespace perch::fib {

// Which of the entries from before a restart the config may no longer allow.
struct Forbidden {
  // Nothing unless the table has that neighbour resolved.
  using MacOf = absl::FunctionRef<std::optional<MacAddress>(Vni, const IpAddress&)>;

  std::function<bool(const Prefix&, const NextHop&, MacOf)> has_route;
  bool has_pes = false;
};

}  // namespace perch::fib
