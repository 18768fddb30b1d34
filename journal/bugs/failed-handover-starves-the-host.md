# A handover that cannot catch up takes every turn of its host

Bug L10. Fixed. Effect: overload.

**Found by** the project's own tests.

**How it showed.** `slow-hosts-graceful.yaml` failed now and then, and in 5 runs of 10 with five at once on eight busy cores: a packet followed a route that had been withdrawn many seconds before. [L9](lab-takes-silence-for-reading.md) had put what was left of that down to the machine. The windows of the acknowledgements showed that the lab was right. All the customers of one host read nothing for up to 28 s, while others read every second. There were four causes: this, [L11](copy-starves-routing.md), [L12](recovery-crowds-out-routing.md) and [L13](one-session-a-slice.md).

**Cause.** A follower that is sent a marker goes first until it has no work left. If the handover is called off, and the host is too slow to catch up with the journal, that is never. Nor is it if the customer, which now is served there, always has routes to read. And among those that go first, the latest went before the rest.

**Fix.** A follower goes first only until it has reached its marker, and takes turns with the others that do. They go first until they have had 400 ms more than those who wait, which is the longest that a handover may take. From then on they get half the time. The scenario and the lab are unchanged. With all four fixes it passed 112 runs of 112, sixteen at once on 25 busy cores. The longest that a session went unread was 10.4 s, and in all but three runs under 8 s, so a machine that is slower still can fail it.

**Test.** `tests/sim/slow_host_test.cc`: `GoesOnRoutingBesideHandoversThatItCannotCatchUpWith`. `tests/host/scheduler_test.cc`. That a new owner stayed first was seen only in the scenario, in 2 traced runs of 60; the simulator did not show it.

**Cost.** A handover to a host on which others have lately failed to catch up may take twice as long.
