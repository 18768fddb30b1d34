# One peer that kept flapping stopped all of a sandbox's updates, withdrawals and flushes

Bug R1. Fixed. Effect: routing.

**Found by** a review from outside, at d166386.

**How it showed.** One of 14 routers flapped 20,000 prefixes, and for 120 s the reflector was sent nothing. Customers
that shared a route target with it kept withdrawn routes too.

**Cause.** Each slice read more than it could send. A peer with a backlog is sent nothing until it has reached the end
of the change log, which it never did. The overflowing log kept the table untidy, and the walk that flushes routes ran
only in a tidy table.

**Fix.** Nothing is read while a peer whose window is open has a backlog, or over 512 changes to read. The walk runs
after the tidying in the same slice, and waits only when reading must too.

**Test.** `tests/bgp/update_storm_test.cc`: `UpdateStorm.*`, and `RandomStorm.*`, which gives every withdrawal and
policy 5 s while peers flap, refresh and read slowly. `tests/bgp/random_deadline_test.cc` gives every peer that
reads 5 s, by a model, among up to 12 routers and two reflectors, and 10 s among up to 30 peers. In 200 seeds the longest waits were 3.4 s and 8.0 s. Its four seeds fail without the pacing of reading, and without either fix of [R6](repeated-refresh.md). `tests/interop/test_update_storm.py`, with BIRD.

**Cost.** A sandbox with many peers learns a large table only as fast as it passes it on, and reads nothing while a
large flush or a backlog is being sent. A slice may both tidy and walk, so it can be 0.3 ms longer.
