# A BMP collector kept a deleted customer's table

Bug V9. Fixed. Effect: status.

**Found by** a review from outside, at d166386.

**How it showed.** A collector that was behind got no Termination, FIN or RST, and kept all 2,000 routes.

**Cause.** A sandbox that shut down did not wait for its monitor, whose Termination was queued behind the backlog.

**Fix.** It waits until the collector has acknowledged everything, and after 5 s resets the connection.

**Test.** `tests/interop/test_bmp_faults.py`: `test_the_collector_forgets_a_deleted_customer`.
`tests/bgp/monitor_test.cc`: `Monitor.ASandboxThatShutsDownResetsACollectorThatDoesNotRead`.

**Cost.** A deleted customer's sandbox stays up to 5 s longer. A collector that cannot be reached in that time still
needs TCP keepalives to notice.
