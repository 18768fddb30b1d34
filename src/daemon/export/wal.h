#pragma once

// Reads etcd's write-ahead log.

#include <map>
#include <string_view>

#include "etcd/log.pb.h"

namespace perch::daemon::wal {

using Entries = std::map<uint64_t, Entry>;  // by Raft index

// Adds one file's entries beyond the index `after`. Files must come in their order, because an entry replaces
// all from its index on. False if it stopped at a record that is damaged, or was being written at a crash.
[[nodiscard]] bool read_entries(std::string_view file, uint64_t after, Entries& entries);

}  // namespace perch::daemon::wal
