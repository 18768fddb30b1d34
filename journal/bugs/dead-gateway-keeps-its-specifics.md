# When a site with an Internet gateway loses power, other sites send part of their Internet traffic to it for 85 s

Bug RV9. Fixed. Effect: routing.

**Found by** an independent test of recoveries, RV9.

**How it showed.** A site with a gateway went dark. Another site lost all packets to a prefix that only this gateway had
announced, for 85 s.

**Cause.** A dead gateway's routes only become a last resort, which does nothing where they are the longest match.

**Fix.** A default route that is a last resort, for silence, failed BFD or LLGR_STALE, puts its gateway in service only if no other has a better one (`Table::gateways_in_service`).

**Cost.** None.

**Test.** `tests/interop/test_dead_gateway_keeps_its_specifics.py`, and `ASilentGatewayIsLeftAlsoWhereItHasTheLongestMatch` in `tests/border/internet_test.cc`.
