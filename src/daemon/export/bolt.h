#pragma once

// Reads a bbolt file, which is the B+ tree in which etcd keeps its database.

#include <string_view>
#include <vector>

#include "base/result.h"

namespace perch::daemon::bolt {

// Both point into the file.
struct Pair {
  std::string_view key;
  std::string_view value;
};

// All that a top-level bucket holds, in key order. Fails if it is missing or damaged.
Result<std::vector<Pair>> read_bucket(std::string_view file, std::string_view name);

}  // namespace perch::daemon::bolt
