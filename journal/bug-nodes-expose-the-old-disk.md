# A write that an old disk has outvoted is deleted, though the nodes still run it

Bug AP4. Open. Effect: config.

**Found by** an independent test of the API's clients and the upgrade, AP4.

**How it showed.** As in [the case of the old disk](bug-unexposed-old-disk.md), but hosts and I/O nodes keep running the lost customer. The
leader learns of the loss from them, and deletes that customer, instead of waiting for the controller that has it.

**Cause.** `Eras::end_on_word_of` begins an era, which deletes strays, even while a controller is silent.

**What was considered.** No fix has been built. The leader could refuse changes and delete nothing until the silent controller answers or
the operator gives it up. That alone does not bring the write back: the others' log has forked by then, so the holder [sets its own
aside](bug-two-leaders-after-an-old-disk.md). The majority would have to take the minority's history, or restore from it.

**Until it is fixed.** Never start a controller on a copy of its disk: empty its `data_dir`. If it has happened, start the missing
controller, `perchd export` its latest `set-aside-N`, and apply again what is missing.

**Test.** `tests/interop/test_nodes_expose_the_old_disk.py`.
