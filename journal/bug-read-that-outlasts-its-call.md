# A state that took over 3 s to read could not be read at all

Bug Z32. Fixed.

**Found by** the project's own tests.

**How it showed.** On a very busy machine `TakesTheLargestTransactionAndRefusesALargerOne` once failed to read back its 32 MB. It does so with etcd's answers limited to 60 Mbit/s. A new leader reads
the site's whole state in the same way, and steps down if it cannot.

**Cause.** A read was one call. A transaction gets more time for its size, but a read got 3 s whatever it returned, and was given up sooner if it
kept its member from answering probes. By then its 1.5 s of patience had passed, so it failed with "not in touch with a quorum".

**Fix.** A read goes by pages of 512 keys, all at the revision of the first. A page that does not come in time is asked for again with an eighth of
the keys, down to one.

The test was also wrong to expect a quorum at a given moment: with nine busy loops on its core, the store once refused the transaction for want of one.
It now waits for a quorum there as it does elsewhere.

**Test.** `tests/daemon/slow_member_test.cc`: `IsReadToTheEndAndAtOneRevision`.

**Cost.** A new leader makes one round trip for 512 keys. A read that outlasts etcd's history, which is a minute, fails and is begun again by the next leader.
