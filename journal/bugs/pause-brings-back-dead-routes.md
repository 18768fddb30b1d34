# An owner that woke from a long pause announced dead routes again

Bug LK4. Fixed. Effect: routing.

**Found by** an independent test of links and joined sites, LK4.

**How it showed.** Owner and gate, or all hosts, were paused for over 70 s, and a router died as that began. Its routes were withdrawn in time, came back when the owner woke, and stayed for a whole restart time.

**Cause.** A sandbox was told of an outage only if its host had seen the gate fall silent, and a host's own pause counts for no silence. A segment that had waited since then passed for the peer's latest word.

**Fix.** A host that has not run for 3 s, the shortest hold time, counts that as deafness. A sandbox hears of any deafness before its next frame.

**Test.** `tests/sim/long_pause_test.cc` and `tests/interop/test_pause_brings_back_dead_routes.py`.

**Cost.** None.
