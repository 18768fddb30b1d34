# With one I/O node silent, an unconfirmed prune was not rolled back

Bug ST9. Fixed. Effect: recovery.

**Found by** an independent test of stored config, ST9.

**How it showed.** A customer's standby was silent when a prune on trial deleted it. 40 s after the trial had lapsed it was still
deleted, every other change was refused, and the status advised `perch confirm`.

**Cause.** A customer returns under a new id, so its own address and VNIs were held against it until every I/O node had let them go.

**Considered.** Letting it back at once. A gate and an owner that are cut off together may still be serving it, and it would have two owners.

**Fix.** A customer of the same name, tenant, address and label may have them back once all its former hosts have let it go. That is
stored, so the next leader knows it too. They stay held against everybody else. While a silent I/O node does stand in a rollback's way,
the status gives `perch fence`.

**Test.** `tests/controller/returning_customer_test.cc`; `tests/interop/test_rollback_waits_for_a_dead_io_node.py`.

**Cost.** A new last field in the record of what was vacated, which the last release skips.
