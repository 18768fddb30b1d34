# With no copy left, packets are dropped while the replacement rebuilds

Bug Q5. Open.

**How it showed.** For 19 s with one slow router, and about 1.5 s with 50 routes. The brief has the last routes keep forwarding.

**Cause.** No forwarding table outlives both hosts.

**Tried.** No fix has been tried yet.

**Test.** Expected to fail: `tests/interop/test_brief_promises.py`: `test_the_last_routes_keep_forwarding_while_a_replacement_rebuilds`.

**Until it is fixed.** Keep owner and shadow in different racks.
