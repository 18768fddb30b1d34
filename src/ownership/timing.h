#pragma once

// Only kExpiry and kRefusalStands bear on safety. The rest trade the length of an outage against false
// alarms.

#include "base/time.h"

namespace perch::ownership {

inline constexpr Duration kHeartbeat = 10ms;

// Standing in costs at most some reordering, so doubt comes early.
inline constexpr Duration kDoubtAfter = 30ms;

// Idle machines have been seen to stall for 142 ms. BFD at 3 x 300 ms leaves 600 ms at worst.
inline constexpr Duration kDownAfter = 400ms;

// Promoting a shadow that is behind costs the sessions, so the owner is given longer.
inline constexpr Duration kDownAfterIfBehind = 1500ms;

inline constexpr Duration kExpiry = 750ms;

// kExpiry by a clock that may run a tenth faster than the old gate's.
inline constexpr Duration kExpiryWait = kExpiry + kExpiry / 10;

// A refused connection is proof once it has stood for this long. The leader needs 200 ms to contradict it.
inline constexpr Duration kRefusalStands = 400ms;

// An owner goes on without a shadow that is slow after the first of these, and without one that is silent
// after the second. Silence may be the start of a partition that is about to cut off the owner too, and then
// the shadow must not have been left behind.
inline constexpr Duration kAloneAfter = 250ms;
inline constexpr Duration kAloneAfterSilence = 700ms;

// For this long a host does not leave a gate that it hears, though the next gate cannot hear it. By then the
// path between the two has come up, or the controller has called the move off.
inline constexpr Duration kStandByGate = 5s;

// The members of a deleted customer's term stay at most this long, for its peers to be told.
inline constexpr Duration kLeaveTaking = 10s;

// Signals are repeated until they have had their effect.
inline constexpr Duration kRepeatUrgent = 5ms;
inline constexpr Duration kRepeat = 50ms;

// A handover is called off after the first of these, which doubles with each failure up to the second.
inline constexpr Duration kHandoverLimit = 25ms;
inline constexpr Duration kLongestHandover = 400ms;

}  // namespace perch::ownership
