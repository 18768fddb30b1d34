# When a site with an Internet gateway loses power, other sites send part of their Internet traffic to it for 85 s

Bug RV9. Open. Effect: routing.

**Found by** an independent test of recoveries, RV9.

**How it showed.** A site with a gateway went dark. Another site lost all packets to a prefix that only this gateway had
announced, for 85 s.

**Cause.** A dead gateway's routes only become a last resort, which does nothing where they are the longest match.

**Until it is fixed.** Have all gateways announce the same prefixes.

**Test.** `tests/interop/test_dead_gateway_keeps_its_specifics.py`. No fix has been tried.
