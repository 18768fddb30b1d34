# On a slow host, a copy that is outpaced stops its customer's routing

Bug L11. Fixed. Effect: overload.

**Found by** the project's own tests.

**How it showed.** With [L10](failed-handover-starves-the-host.md). Customers that were being given a new shadow had the longest pauses.

**Cause.** A copy may brake routing for 500 ms between two slices. But a chunk that was due went first without that limit, and on a slow host one is due at every turn, for up to 32 turns.

**Fix.** After a chunk, routing gets a slice too if it has had none for 500 ms.

**Test.** `tests/sim/slow_host_test.cc`: `GoesOnRoutingForACustomerWhoseCopyIsOutpaced`.

**Cost.** Twice a second, a customer's turn may be a chunk and a slice. On a host whose turns are over 500 ms apart, a copy gains more slowly on heavy churn.
