# `perch refill` of a host that could not reach the others crashed one leader after another

Bug N1. Fixed. Effect: config.

**Found by** a review from outside, at d166386.

**How it showed.** A refilled host was cut from the other hosts by one firewall rule. After 15 s the leader died of SIGSEGV.
The refill is stored in etcd, so the next leader died too, and with it the quorum. `perch patch` ends every site with a refill.

**Cause.** `Review::review` worked out why a seat should move, then failed the stalled move and shunned its target, and began a new move
for the old reason. The reason "refill" had rested on that very target, so there was none to name, and a null pointer was followed.

**Fix.** The reason is worked out again whenever a move has ended, and the search for a refill's target can fail like any other.
That the refill goes on trying the same host is bug N6.

**Test.** `tests/sim/unreachable_target_test.cc`, `ARefillWhoseCopiesStandCrashesNoLeader`; on real processes, the refill in
`tests/interop/test_drain_targets.py`.

**Cost.** None known.
