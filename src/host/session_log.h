#pragma once

// Writes each change of a BGP or BFD session to the host's log, and reports each sandbox's digest of them to
// the leader.
//
// The leader stores none of these. A new leader is sent every digest again, and so is the present one by a
// new owner. So nothing is lost with a report, and a host queues nothing.

#include <absl/container/flat_hash_map.h>

#include "base/token_bucket.h"
#include "host/replicas.h"

namespace perch::host {

class SessionLog {
 public:
  explicit SessionLog(const Replicas& replicas) : replicas_(replicas) {}

  // Call whenever the replica has been attended to, as owner or as follower.
  void follow(Time now, CustomerId customer, const Replica& replica);
  void forget(CustomerId customer);
  void report(Time now, proto::Report& report);

 private:
  // Places in the history of one sandbox.
  struct Cursor {
    uint64_t logged = 0;
    uint64_t reported = 0;
    uint64_t unlogged_count = 0;
    Time may_report_at{};
    TokenBucket lines;
    bool is_owner = false;
    bool is_queued = false;
    bool leader_lacks_all = false;
  };

  static void log_changes(Time now, const sandbox::Sandbox& sandbox, Cursor& cursor);
  static void write_digest(Time now, const sandbox::Sandbox& sandbox, Cursor& cursor,
                           proto::SessionEvents& out);
  void enqueue(CustomerId customer, Cursor& cursor);

  const Replicas& replicas_;
  absl::flat_hash_map<CustomerId, Cursor> cursors_;
  std::vector<CustomerId> unreported_;  // in the order of their turns
};

}  // namespace perch::host
