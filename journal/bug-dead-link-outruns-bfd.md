# One dead member of a gate's wide bond can reset sessions with BFD at 3 x 300 ms

Bug LK1b. Open. Effect: routing.

**Found by** an independent test of links and joined sites, LK1. It is what is left of [that bug](bug-link-dead-both-ways.md).

**How it shows.** One of four or more links fails both ways, and nothing takes it out of the bond. A router's BFD packets all took that link, and the session ends before the gate hands over.

**Cause.** The gate finds a dead port only when its turn comes, which can take 17 probes.

**What was tried.** Nothing more was built. The gate could try all its ports at once when a BFD packet is late, but it does not time those.

**Until it is fixed.** Run LACP at its fast rate or micro-BFD on the bond, or give BFD 3 s.

**Test.** `tests/interop/test_link_dead_both_ways.py`.
