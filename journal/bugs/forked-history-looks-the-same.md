# After an old disk has outvoted a write, the controller that holds it can go on voting with other data

Bug G604. Fixed. Effect: recovery.

**Found by** `scripts/test`, once.

**How it showed.** The holder of the outvoted write voted at once, and never set its log aside.

**Cause.** By reading: the fix of [AP3](two-leaders-after-an-old-disk.md) compares only the leader's key. If both histories had equally many writes, a later election makes that key equal.

**Fix.** Beside the leader's key, the two members' hashes are compared at one revision. Hashes also cover what compaction has left, so unequal ones only lead to a comparison of all keys. If those differ, a member
counts as agreeing only if its own state is whole and the other's is not, so that damage to one disk keeps no sound member out. A member whose revision is below one that the other has just had differs too.

**Test.** `tests/daemon/agreement_test.cc`; `test_the_holder_of_an_outvoted_write_sets_its_log_aside` in `tests/daemon/test_unexposed_old_disk.py`.

**Cost.** When a member starts, it and one other hash their databases. One that starts on a silently damaged database now sets it aside, and is copied anew.
