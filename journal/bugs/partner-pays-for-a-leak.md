# A partner with many routes lost them all for another's smaller leak

Bug SX8. Fixed. Effect: outage.

**Found by** an independent stress test, SX8. It was what [the fix of GD2](partners-routes-cut-a-shared-service.md) left.

**How it showed.** A service with `limits.routes: 1000` had a bank's 600 routes. A florist leaked 450, and the bank lost all its routes and packets.

**Cause.** The partners shared one limit, and the largest was taken for the culprit.

**Fix.** [Each PE has the limit to itself](../a-limit-for-each-pe.md).

**Test.** `KeepsEveryPartnerThatIsWithinTheLimitByItself` in `tests/bgp/shed_pes_test.cc`, and `tests/interop/test_partner_beside_a_leak.py`.
