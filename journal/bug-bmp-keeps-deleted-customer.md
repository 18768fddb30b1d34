# A BMP collector keeps a deleted customer's table

Bug V9. Open.

**How it showed.** A collector that was behind got no Termination, FIN or RST, and kept all 2,000 routes.

**Cause.** A sandbox that shuts down does not wait for its monitor, whose Termination is queued behind the backlog.

**Tried.** No fix has been tried yet.

**Test.** Expected to fail: `tests/interop/test_bmp_faults.py`: `test_the_collector_forgets_a_deleted_customer`.

**Until it is fixed.** Turn on TCP keepalives at the collector.
