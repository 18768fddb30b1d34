#pragma once

// The rules by which an event loop times its rounds (event_loop.h). The simulator's loop has them too.

#include "runtime/intake.h"

namespace perch::runtime {

inline constexpr Duration kPortSlice = 400us;
inline constexpr Duration kStall = 5ms;  // between two polls, after which the loop catches up

// For a message, at a node that has no beat to wake for.
inline constexpr Duration kLongestUnhurriedWait = 20ms;

// To be woken costs a process and its waker more than forwarding several packets, and a round with few
// packets sends bundles that are nearly empty. So while datagrams come thick and fast they are left to
// gather, and messages and timers with them, the longer the more the last round cost. A lone packet waits
// for nothing, and nor does work that is left over. Nor does an I/O node wait while datagrams come one at a
// time: the next may be the answer to the last, which no pause would find company for.
class Gathering {
 public:
  // For how long to pause after the round that began at `round_at`, which is `linger` at most.
  Duration pause(Intake& intake, Duration linger, Time round_at, Time now, Time deadline);

 private:
  Time read_at_{};  // when the last round began that read a datagram
  Time dense_until_{};
};

// Where the kernel forwards, no data waits for an I/O node's rounds, and control traffic may gather this
// long. Any more would stretch the heartbeats (node/fabric.cc).
inline constexpr Duration kControlLinger = 3ms;

// The pause after such a round, by what it cost. It leaves the core to the receive queue that shares it.
Duration pause_after_control(Duration cost);

// After a stall of our own, timers would find every peer silent while its heartbeats sit in the socket.
void catch_up(Intake& intake, Node& node, absl::FunctionRef<Time()> now,
              absl::FunctionRef<Duration()> cpu_time);

}  // namespace perch::runtime
