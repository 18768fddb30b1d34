# A lost customer's label and route targets are not held if its I/O nodes have restarted too

Bug H3. Open.

**How it showed.** With scripted nodes: as [H2](bug-holds-of-lost-customers.md), but with every I/O node restarted between the
customer's deletion and the restore, all within 5 minutes.

**Cause.** Then no disk and no process of the site knows what that customer had.

**Tried.** The fix of H2 covers all that a running I/O node knows. The rest could only be guarded blindly: after any restore
with a restarted I/O node, no new customer could start for 300 s, since any label may be the lost one. That would delay the
lost customers themselves in every recovery from a blackout, and was not built.

**Test.** `tests/controller/shared_targets_test.cc`: `CoverALostCustomerWhoseIoNodesHaveRestartedSince`, expected to fail

**Cost.** None known.

**Until it is fixed.** For 5 minutes after the I/O nodes and most controllers' disks were lost together, give no customer a
hand-written label or route target that another customer had before.
