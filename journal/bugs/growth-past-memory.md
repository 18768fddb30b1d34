# One customer, within its own limits, took host after host past its memory

Bug K1. Fixed. Effect: overload.

**Found by** a review from outside, at d166386.

**How it showed.** A router sent End-of-RIB first and its table after. A host with `memory_mb: 200` reached 448 MB.

**Cause.** A full host limited only the sessions that still owed End-of-RIB, and a shadow took whatever its owner
learned.

**Fix.** From the moment that a host is full, each table may grow by 256 kB and a thirty-second, and the session that
takes it further is closed. A shadow that outgrows a full host stops following, so that it is replaced and no session is
lost.

**Test.** `tests/bgp/full_host_test.cc`: `FullHost.EndsTheSessionWhoseTableGrowsThoughItHasSentEndOfRib`.
`tests/sim/full_host_test.cc`: `FullShadowHost.*`. `tests/interop/test_growth_past_memory.py`.

**Cost.** On a full host a slow reader can hold up the customer's other sessions for 3 s at a time, and is closed if it
takes longer. Each new config gives a table its allowance afresh.
While a host is full, any customer on it whose table grows by more than that loses the session for a minute,
or is unprotected until it has another shadow. The layout of a copy changed.
