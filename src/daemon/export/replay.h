#pragma once

// The keys on a stopped etcd member's disk: its database, and then the entries of its log that the database
// lacks. No etcd is run and nothing is written. journal/one-way-to-recover.md says why.

#include <filesystem>

#include "controller/store/store.h"

namespace perch::daemon {

struct Replayed {
  controller::Listing keys;  // all of them
  uint64_t raft_index = 0;   // of the last entry that they include
  std::string damage;        // why the log could not be read to its end, if so
};

// Entries that the member did not know to be committed are applied too: a leader acknowledges a write before
// it tells the followers so.
Result<Replayed> replay(const std::filesystem::path& etcd_folder);

}  // namespace perch::daemon
