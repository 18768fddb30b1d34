# Tables that together do not fit `fast_path_mb` are sent whole again every second, for ever

Bug QL2. Open. Effect: overload.

**Found by** an independent tester.

**How it shows.** Gate and standby log `table_reloaded` for every table, round after round. With 8 tables of 140,000 routes the I/O node took 63% of a core in place of 5%, and some route changes took a second.
A customer can be [without last routes](slow-whole-table-has-no-last-routes.md) meanwhile. The status says only `fast_path_lost`.

**Trigger.** No fault. Several tables each fit the kernel's block with room to spare, but their sum does not.

**Cause,** as read. `Vrf::would_fit_block()` in `fib/vrf.cc` judges each table alone, and reserves nothing. So `TableReceiver::follow_gate()` asks for all at once, and they overflow the block as they load. Each is sent once more to free the kernel's part, and the block is empty again. There is no backoff.

**Until it is fixed.** If the status has `fast_path_lost`, raise `fast_path_mb` or add I/O nodes until all tables fit.

**Test.** `tests/interop/test_tables_are_sent_again_for_ever.py`.
