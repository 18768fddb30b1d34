# Long packets from a drained gateway got no too-big message if the customer had a default route of its own

Bug YC3. Fixed. Effect: routing.

**Found by** an independent test of the fixes to Internet access, YC3.

**How it showed.** They were dropped, and neither upstream router was told.

**Cause.** The answer needed a route to its source by the gateway that had sent the packet.

**Fix.** It goes to a gateway that is in service. To send it to the drained one failed, as that may have no way to the source.

**Cost.** None.

**Test.** `tests/interop/test_no_too_big_by_a_drained_gateway.py`.
