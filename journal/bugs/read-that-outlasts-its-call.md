# A state that took over 3 s to read could not be read at all

Bug Z32. Fixed. Effect: status.

**Found by** the project's own tests.

**How it showed.** On a very busy machine `TakesTheLargestTransactionAndRefusesALargerOne` once failed to read back its 32 MB. It does so with etcd's answers limited to 60 Mbit/s. A new leader reads
the site's whole state in the same way, and steps down if it cannot.

**Cause.** A read was one call. A transaction gets more time for its size, but a read got 3 s whatever it returned, and was given up sooner if it
kept its member from answering probes. By then its 1.5 s of patience had passed, so it failed with "not in touch with a quorum".

**Fix.** A read goes by pages of 512 keys, all at the revision of the first. A page that does not come in time is asked for again with an eighth of
the keys, down to one. If etcd compacts that revision meanwhile, the read begins again.

**Test.** `tests/daemon/slow_member_test.cc`: `IsReadToTheEndAndAtOneRevision`, `IsReadAgainIfItCompactsMeanwhile`.

**Cost.** A new leader makes one round trip for 512 keys. A read that always outlasts etcd's history, which is a minute, never ends.
A starved etcd can still lose its quorum under that test: with nine busy loops on its one core, the transaction was refused in 1 run of 13.
