# A full host closed an old session that had never been quiet for 5 s

Bug R11. Fixed. Effect: routing.

**Found by** a review from outside, at d166386.

**How it showed.** A router without graceful restart, which sent a route every 3 s, got Cease an hour after its table,
when the host passed 90%.

**Cause.** It sent no End-of-RIB and was never silent, so it counted as still sending its table.

**Fix.** A full host now [judges by growth](growth-past-memory.md), and not by End-of-RIB.

**Test.** `tests/bgp/full_host_test.cc`: `FullHost.LetsAnOldSessionGoOnThoughItIsNeverQuiet`.

**Cost.** None known.
