# A handover that cannot catch up takes every turn of its host

Bug L10. Fixed.

**Found by** the project's own tests.

**How it showed.** `slow-hosts-graceful.yaml` failed now and then, and in 5 runs of 10 with five at once on eight busy cores: a packet followed a route that had been withdrawn many seconds before. [L9](bug-lab-takes-silence-for-reading.md) had put what was left of that down to the machine. The windows of the acknowledgements showed that the lab was right. All the customers of one host read nothing for up to 28 s, while others read every second. There were four causes: this, [L11](bug-copy-starves-routing.md), [L12](bug-recovery-crowds-out-routing.md) and [L13](bug-one-session-a-slice.md).

**Cause.** A follower that is sent a marker goes first until it has no work left. If the handover is called off, and the host is too slow to catch up with the journal, that is never.

**Fix.** Such followers go first until they have had 400 ms more than those who wait, which is the longest that a handover may take. From then on they get half the time. With all four fixes the scenario, which is unchanged, as is the lab, passed 20 runs of 20 under the same load, and no session went unread for more than 6 s.

**Test.** `tests/sim/slow_host_test.cc`: `GoesOnRoutingBesideHandoversThatItCannotCatchUpWith`. `tests/host/scheduler_test.cc`.

**Cost.** A handover to a host on which others have lately failed to catch up may take twice as long.
