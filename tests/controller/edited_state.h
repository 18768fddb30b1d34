#pragma once

#include "controller/store/records.h"
#include "support/memory_etcd.h"

namespace perch::controller::test {

// Leaves the leader key as a release does that keeps no digest. The next leader then loads whatever records a
// test has put into etcd. A running one loses the lead.
inline void drop_state_digest(support::MemoryEtcd& etcd) {
  LeaderRecord leader = decode<LeaderRecord>(*etcd.find(keys::kLeader)).value();
  leader.state_digest.reset();
  etcd.apply({.puts = {{keys::kLeader, encode(leader)}}});
}

}  // namespace perch::controller::test
