#pragma once

#include <functional>

#include "fib/update.h"

namespace perch::fib {

// Which of the entries from before a restart the config may no longer allow.
struct Forbidden {
  std::function<bool(const Prefix&, const NextHop&)> has_route;
  bool has_pes = false;
};

}  // namespace perch::fib
