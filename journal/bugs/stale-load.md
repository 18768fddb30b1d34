# A new leader did not check that what it loaded was as new as its election

Bug F13. Fixed. Effect: config.

**Found by** a review, by reading.

**How it showed.** It was not seen on a real etcd. etcd 3.4.23 lacks two fixes for linearizable reads that return old data. With one
such answer from the etcd in memory, a new leader went on from the old config, and an acknowledged change was gone.

**Cause.** Every write is guarded by the leader key, but the load was simply believed.

**Fix.** A listing whose revision is below that of the election's own write is refused. The controller steps down, and stands again.

**Test.** `tests/controller/stale_load_test.cc`.

**Cost.** One comparison for each election.
