#pragma once

// Keeps the members' databases equal. Raft compares only logs, and on a member whose database numbered its
// revisions differently every compare-and-set would fail.

#include <map>

#include "daemon/etcd/client.h"

namespace perch::daemon::etcd {

using Voters = std::map<std::string, Client>;  // by their controllers' names

enum class Copy : uint8_t {
  fit,  // it is every voter's, or it is one voter's and the site's state in it is whole
  unlike_any,
  damaged,  // as is that of the voters that it matches, which the log names
};

// `answering` are those of the cluster's `voters` that can be asked. Fails if it cannot be told yet.
Result<Copy> judge_copy(Client& learner, Voters& answering, size_t voters);

// Whether two voters have applied the same writes. One that has voted twice in a term, on a disk that was
// set back, leaves different entries under one term and index, and Raft takes those for equal. Fails if
// either cannot be asked.
Result<bool> shares_history(Client& member, Client& other);

// Raft's leader sends the snapshots, so if its database is damaged it is asked to hand over.
void let_sound_voter_lead(Voters& answering);

}  // namespace perch::daemon::etcd
