#pragma once

#include "lab/part/part_record.h"

namespace perch::lab {

// All the records of a run, put together.
struct Evidence {
  History history;
  Record peers;
  std::vector<NodeRecord> nodes;  // a node whose part was restarted has several
  std::vector<Trouble> troubles;

  void add(const PartRecord& part);
};

}  // namespace perch::lab
