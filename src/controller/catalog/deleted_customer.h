#pragma once

#include <cstdint>
#include <string>

namespace perch::controller {

// As a scrape shows it; see last_counts.h.
struct DeletedCustomer {
  std::string name;
  uint64_t at_ms = 0;
  std::string counts;  // serialized proto::Counts
};

}  // namespace perch::controller
