#pragma once

// Keeps the members' databases equal.
//
// etcd applies an entry before it has noted in its log that the entry is committed, and `--force-new-cluster`
// cuts the log at that note. So a sole survivor's database can hold entries that its log does not. A member
// that replayed that log would number its revisions differently, and every compare-and-set would fail on it.

#include <stop_token>

#include "daemon/etcd/client.h"
#include "daemon/etcd/disk.h"

namespace perch::daemon::etcd {

// Runs the sole survivor's member until it has taken a snapshot. Members that join are then sent its database
// instead of its log.
Result<> snapshot_survivor(const NodeConfig& config, const std::filesystem::path& program, const Disk& disk,
                           const std::stop_token& stop);

// Compares every key, value and revision. Fails if that cannot be done yet.
Result<bool> holds_same_data(Client& learner, Client& voter);

}  // namespace perch::daemon::etcd
