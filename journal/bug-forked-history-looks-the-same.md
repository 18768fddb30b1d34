# After an old disk has outvoted a write, the controller that holds it can go on voting with other data

Bug G604. Open. Effect: recovery.

**Found by** `scripts/test`, once.

**How it showed.** The holder of the outvoted write voted at once, and never set its log aside.

**Cause.** By reading: the fix of [AP3](bug-two-leaders-after-an-old-disk.md) compares only the leader's key. If both histories had equally many writes, a later election makes that key equal.

**Until it is fixed.** Never start a controller on a copy of its disk. If you have, export the controller that was down meanwhile, and empty its `data_dir`.

**Test.** `test_the_holder_of_an_outvoted_write_sets_its_log_aside` in `tests/daemon/test_unexposed_old_disk.py` shows it by chance. No fix has been tried.
