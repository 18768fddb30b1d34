# A leader stepped down if etcd was merely slow

Bug KN51. Fixed. Effect: config.

**Found by** a reading of the project's own records, KN51.

**How it showed.** On crowded cores a lone controller stepped down in 2 tests of 42. With a member that takes 600 ms for each answer, every write is refused.

**Cause.** A probe was cancelled after 300 ms, and its connection closed. So the next began with a handshake, and was slower still.

**Fix.** A late probe still makes the store look for another member. But it is left running, and its answer counts and brings its connection back.
Lateness is counted in the store's own ticks, so a pause of the controller is not held against etcd.

**Test.** `tests/daemon/safeguards_test.cc`.

**Cost.** A write may go to a member whose proof of a quorum is some seconds old, and then have an unknown outcome where it would have been refused.
A leader still steps down if no member answers at all for 1.5 s, as it must on the minority's side.
