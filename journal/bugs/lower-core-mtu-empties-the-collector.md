# Lowering `core.mtu` left the BMP collector without routes for seconds

Bug PC2. Fixed. Effect: status.

**Found by** an independent check of the promises, PC2.

**How it showed.** Each sandbox ended its BMP connection, and was back after 1 to 10 s.

**Cause.** That was how [an earlier fix](bmp-stalls.md) lowered the connection's MSS.

**Fix.** The monitor lowers the MSS of its living connection, as a BGP session does.

**Test.** `tests/interop/test_lower_core_mtu_empties_the_collector.py`.
