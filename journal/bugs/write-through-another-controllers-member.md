# The death of a controller that led neither the site nor etcd could leave a write in doubt

Bug A23. Fixed. Effect: config.

**Found by** a developer or a reviewer; which was not recorded.

**How it showed.** A change that was sent 3 ms after a follower was killed got 504, and the leader stepped down, though a majority was well.

**Cause.** The store kept to whichever member had answered first, which could be on any machine.

**Fix.** It goes back to the controller's own member as soon as that answers and no call is under way, unless it has lost that member in the last
10 s. A write can still be in doubt if Raft's leader dies, which no client can prevent.

**Test.** `tests/daemon/etcd_store_test.cc`: `PrefersItsOwnMemberSoThatAnothersDeathLeavesNoWriteInDoubt`

**Cost.** Ten probes a second of its own member while it uses another.
