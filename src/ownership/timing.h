#pragma once

// Every time by which one process takes another for failed, and the other timers of the ownership protocol.
// Only the expiry and the leases bear on safety. The others trade the length of an outage against false
// alarms.

#include <algorithm>

#include "base/time.h"

namespace perch::ownership {

// ---- Between gates and hosts. A node does not count the time for which it was itself stalled.

inline constexpr Duration kHeartbeat = 10ms;

// A peer's echo of our stamp is a round trip and a heartbeat old at best. Only age beyond this is silence.
inline constexpr Duration kEchoSlack = 100ms;

// The gate sends data packets to the shadow. That costs nothing if the owner returns, so it comes early.
inline constexpr Duration kDoubtAfter = 30ms;

// The hosts turn to the standby gate. A gate that comes back after a failover gets the longer time for a
// while.
inline constexpr Duration kFailOverAfter = 50ms;
inline constexpr Duration kFailOverAfterFalseAlarm = 125ms;
inline constexpr Duration kFalseAlarmRemembered = 10s;

// The gate promotes the shadow, which costs a copy. Idle machines have been seen to stall for 142 ms.
inline constexpr Duration kDownAfter = 400ms;

// The gate promotes a shadow that is behind, which costs the sessions.
inline constexpr Duration kLongDownAfter = 1500ms;

// A gate keeps a pledge this long after its last use for it, for the stand-in's last frames and the next
// doubt.
inline constexpr Duration kPledgeKeptFor = 400ms;

// A node has had no leader for longer than an election takes. A gate then keeps the owner's pledge. And gates
// and owners hand over to a term that they know of only from other members.
inline constexpr Duration kLeaderlessAfter = 2s;

// An I/O node with older config than the owner's waits this long before it takes a customer over. Meanwhile
// the gate may come back, or the leader may name a better one.
inline constexpr Duration kStaleGateWait = 1500ms;

// So does a standby that has lost a switch which the gate had.
inline constexpr Duration kUnfitGateWait = kStaleGateWait;

// The shortest silence that a customer's BFD may have to allow for, if its sessions are to outlive a
// failover.
inline constexpr Duration kShortestBfdSilence = 150ms;

// For a customer whose BFD allows that much silence, a promotion comes sooner than kDownAfter if it must. It
// need not while the gate runs BFD (rule 13), and the same goes for loss and handovers below.
constexpr Duration promote_after(Duration bfd_silence) {
  return std::min(std::max(bfd_silence, kShortestBfdSilence) / 3 * 2, kDownAfter);
}

// Nor does a gate with older config wait for so long that BFD ends the sessions which it could carry. Another
// third of the silence may have passed before the fault, and the last is left for the failover.
constexpr Duration stale_gate_wait(Duration bfd_silence) {
  return std::clamp(bfd_silence / 3 - kFailOverAfter, Duration{}, kStaleGateWait);
}

// Heavy loss on the owner's link is borne for as long as BFD allows, as a handover would cost no copy.
constexpr Duration promote_after_loss(Duration bfd_silence) {
  return std::min<Duration>(std::max(bfd_silence, kShortestBfdSilence) / 3 * 2, 24h);
}

// An owner releases TCP segments that a slow shadow has not acknowledged after the first of these, and those
// of a silent shadow after the second. Silence may be the start of a partition that is about to cut off the
// owner too, and then the shadow must not have been left behind.
inline constexpr Duration kSyncAckTimeout = 250ms;
inline constexpr Duration kSilentShadowTimeout = 700ms;

// ---- At the leader, which acts only on what the members of a term could not mend by themselves.

inline constexpr Duration kReportInterval = 100ms;
inline constexpr Duration kNodeUpFor = 500ms;  // after a report

// Until then a leader that has been replaced may not know it, nor what its successor has assigned.
inline constexpr Duration kDeposedLeaderEndsWithin = 5s;

// By what one member reports of another. Members report a silence once it has lasted kDownAfter.
inline constexpr Duration kCutAfter = 300ms;   // no new term pairs the two
inline constexpr Duration kGateLost = 500ms;   // and the leader does not hear the gate either
inline constexpr Duration kOwnerLost = 700ms;  // and another host has a copy
inline constexpr Duration kGateCutOff = 1s;    // though the leader hears the gate
inline constexpr Duration kHostLost = 1500ms;

static_assert(2 * kHeartbeat < kDoubtAfter, "one lost heartbeat must raise no doubt");
static_assert(kDoubtAfter < kFailOverAfter && kFailOverAfter < kFailOverAfterFalseAlarm);
static_assert(kFailOverAfterFalseAlarm < kShortestBfdSilence, "a failover must fit inside BFD's time");
static_assert(kDoubtAfter < promote_after(Duration{}) && promote_after(Duration{}) < kShortestBfdSilence);
static_assert(kFailOverAfterFalseAlarm < kDownAfter, "a standby acts before any later term's gate does");
static_assert(kDownAfter < kSilentShadowTimeout, "a cut-off owner is replaced before it outruns its shadow");
static_assert(kSyncAckTimeout < kSilentShadowTimeout);
static_assert(kCutAfter <= kDownAfter, "the first report of a silence must count");
static_assert(kDownAfter < kGateLost && kGateLost < kGateCutOff, "the members act before the leader");
static_assert(kDownAfter < kOwnerLost && kOwnerLost < kHostLost && kLongDownAfter <= kHostLost);
static_assert(kGateCutOff < kStaleGateWait, "the leader acts before a standby with old config does");
static_assert(2 * kReportInterval < kNodeUpFor, "one late report must not take a node for silent");

// The same time by a clock that may run a tenth faster.
constexpr Duration with_clock_margin(Duration time) { return time + time / 10; }

// ---- Rule 4.

// A gate lets a bundle out only this long after the stamp that the bundle echoes.
inline constexpr Duration kExpiry = 750ms;

inline constexpr Duration kExpiryWait = with_clock_margin(kExpiry);

// ---- Rules 10 and 12.

// A member's lease runs this long from the gate's stamp. A failover waits for it, so it is as long as lets
// that end within 100 ms. Peers::stretched() lengthens it, up to the second time.
inline constexpr Duration kLease = 70ms;
inline constexpr Duration kLongestLease = 3 * kLease;
inline constexpr Duration kLongestLeaseWait = with_clock_margin(kLongestLease);

// The leader's runs this long from the gate's report.
inline constexpr Duration kLeadersLease = 400ms;
inline constexpr Duration kLeadersLeaseWait = with_clock_margin(kLeadersLease);

// From a fault that no owner has recovered from. The 120 s of promise 4, by a clock that may be a tenth slow.
inline constexpr Duration kStaleRoutesForwardFor = 108s;

static_assert(kDoubtAfter + 3 * kHeartbeat < kLease, "a lease must outlast a few lost heartbeats");
static_assert(with_clock_margin(kLease) < kFailOverAfterFalseAlarm, "a failover must fit inside BFD's time");
static_assert(3 * kReportInterval < kLeadersLease, "one late report must not end the leader's lease");
static_assert(kLeadersLeaseWait < kGateLost, "a silent gate's lease is over when the leader names another");

// ---- Signals.

// A signal is repeated until it has had its effect.
inline constexpr Duration kRepeatUrgent = 5ms;
inline constexpr Duration kRepeat = 50ms;
inline constexpr Duration kRepeatSlowly = 500ms;

// A Notice is repeated for as long as the leader asks for that.
inline constexpr Duration kRepeatNotice = 200ms;
inline constexpr Duration kNoticeAnswerHolds = 5 * kRepeatNotice;

// A wish that is not repeated lapses.
inline constexpr Duration kWantedFor = 4 * kRepeat;

// A handover is called off after the first of these, which doubles with each failure up to the second.
inline constexpr Duration kHandoverLimit = 25ms;
inline constexpr Duration kLongestHandover = 400ms;

// An owner that runs BFD sends no packets during a handover. Unlike a promotion, a handover can wait for a
// better time.
constexpr Duration longest_handover(Duration bfd_silence) {
  return std::min(bfd_silence / 3 * 2, kLongestHandover);
}

// A gate that has left passes frames on to its successor for this long, while the switches learn.
inline constexpr Duration kLongestRelay = 10s;

// The members of a deleted customer's term stay at most this long, for its peers to be told.
inline constexpr Duration kShutdownGrace = 10s;

}  // namespace perch::ownership
