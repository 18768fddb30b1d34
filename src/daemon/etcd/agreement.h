#pragma once

// Keeps the members' databases equal. Raft compares only logs, and on a member whose database numbered its
// revisions differently every compare-and-set would fail.

#include "daemon/etcd/client.h"

namespace perch::daemon::etcd {

// Compares every key, value and revision. Fails if that cannot be done yet.
Result<bool> holds_same_data(Client& learner, Client& voter);

}  // namespace perch::daemon::etcd
