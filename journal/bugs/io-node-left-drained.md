# A new patch leaves an I/O node drained that the last one left so, until it has done every host

Bug OP14. Fixed. Effect: drain.

**Found by** an independent test of the operator's tools, OP14.

**How it showed.** A patch failed at an I/O node. The next one did all the hosts before it returned that node to service.

**Cause.** The nodes were sorted by role first, and the roles were patched in turn.

**Fix.** What was left drained goes first, whatever its role, in the patch and in its dry run.

**Test.** `tests/interop/test_io_node_left_drained.py`.

**Cost.** None.
