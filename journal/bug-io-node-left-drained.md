# A new patch leaves an I/O node drained that the last one left so, until it has done every host

Bug OP14. Open. Effect: drain.

**Found by** an independent test of the operator's tools, OP14.

**How it showed.** A patch failed at an I/O node. The next one did all the hosts before it returned that node to service.

**Cause.** The nodes are sorted by role before it is asked which were left drained.

**Until it is fixed.** Use `--resume`, or undrain that node first.

**Test.** `tests/interop/test_io_node_left_drained.py`. No fix has been tried.
