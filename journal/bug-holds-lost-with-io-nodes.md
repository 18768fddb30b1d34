# A lost customer's label and route targets are not held if its I/O nodes have restarted too

Bug H3. Open.

**How it showed.** With scripted nodes: as [H2](bug-holds-of-lost-customers.md), but with every I/O node restarted between the
customer's deletion and the restore, all within 5 minutes.

**Cause.** Then no disk and no process of the site knows what that customer had.

**Tried.** The fix of H2 covers all that a running I/O node knows. The rest can only be guarded blindly, by refusing
hand-written labels and targets for 300 s after any era in which an I/O node had restarted. That has not been built yet. By
reading, it should also cover a running customer to which a restore gives back a target that the lost writes had passed on.

**Test.** `tests/controller/shared_targets_test.cc`: `CoverALostCustomerWhoseIoNodesHaveRestartedSince`, expected to fail

**Cost.** None known.

**Until it is fixed.** For 5 minutes after the I/O nodes and most controllers' disks were lost together, give no customer a
hand-written label or route target that another customer had before.
