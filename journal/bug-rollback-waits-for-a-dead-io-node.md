# With one I/O node silent, an unconfirmed prune is not rolled back, and the status advises confirming it

Bug ST9. Open. Effect: recovery.

**Found by** an independent test of the store, ST9.

**How it showed.** With one I/O node silent, a prune that was not confirmed was still in force 40 s later.

**Cause.** The customer returns under a new id, so `Vacated::check` holds its own address and VNI against it.

**Until it is fixed.** Fence the silent I/O node.

**Test.** `tests/interop/test_rollback_waits_for_a_dead_io_node.py`. No fix has been tried.
