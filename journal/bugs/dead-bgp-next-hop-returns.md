# After the loss of both hosts, a BGP route by a dead third party takes the traffic from its backup for 4 s

Bug XC4. Fixed. Effect: routing.

**Found by** an independent test of the fixes to last routes, XC4.

**How it showed.** Four routes had given way to a backup, as their next hops were off. After both hosts crashed, each lost its packets for up to 17 s.

**Cause.** A replacement holds back only static routes until their next hops have answered. It takes a BGP route's next hop for alive until it finds it dead.

**Tried.** To check the gate's entries at once (XC3) left 4 s, against 7 s in 9a66ff08. To hold BGP routes back until their next hops answer would need a walk of the table for each answer, and was not built.

**Fix.** A sandbox tells its gate which neighbours it has found dead, resolved or not. The replacement inherits that with the gate's other entries, and takes them for dead until they answer.

**Test.** `Replacement.KnowsWhichNextHopsWereDeadUntilItHasRelearned`, and `tests/interop/test_dead_bgp_next_hop_returns_after_a_crash.py`.
That one failed before the crash, as it allowed 60 s for the first failover, which by the timers takes up to 66 s. It now allows 70 s for that, and judges the crash as before.

**Cost.** One more field in a neighbour's entry.
