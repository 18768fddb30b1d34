#pragma once

// Keeps a member's database within its quota. At the quota etcd raises an alarm and refuses all writes, a
// leader's heartbeat too, until somebody has made room and withdrawn the alarm.
//
// Controllers read only the latest revision, so all history may go at any time.

#include "daemon/etcd/client.h"

namespace perch::daemon::etcd {

class Space {
 public:
  // `status` is that of `member`, a voter. Fails while etcd refuses writes.
  Result<> tend(Client& member, const pb::StatusResponse& status);

  // etcd first compacts a minute after it has started, so members that restart more often never would.
  void note_restart() { owes_compaction_ = true; }

 private:
  bool owes_compaction_ = false;
  int64_t least_in_use_ = 0;  // since the last compaction
  Time next_rescue_ = Time::min();
};

}  // namespace perch::daemon::etcd
