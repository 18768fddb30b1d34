#pragma once

#include "lab/check/record.h"
#include "lab/fleet/process.h"
#include "lab/operator/history.h"

namespace perch::lab {

struct NodeRecord {
  NodeName node;
  uint64_t empty_bytes = 0;  // resident before any config
  std::vector<Usage> usage;  // as each window began, and last at the end
};

struct Trouble {
  Duration at{};
  std::string text;
};

// What one machine saw, for as long as one process played its part.
struct PartRecord {
  uint32_t machine = 0;
  bool finished = false;
  std::vector<NodeRecord> nodes;
  std::vector<Trouble> troubles;
  std::optional<Record> peers;
  std::optional<History> history;  // on the operator's machine
};

}  // namespace perch::lab
