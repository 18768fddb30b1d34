# Stale routes stayed after their family was taken off the neighbour, or its AS was changed

Bug R41. Fixed. Effect: routing.

**Found by** a tester.

**How it showed.** A customer's BIRD was killed, so its routes were stale. The operator took IPv6 off that neighbour, or changed its `asn`. The old routes stayed in use and advertised for 120 s after `--wait` had said that the change was in effect.

**Cause.** Those changes dropped routes only by resetting the session, and it was down.

**Fix.** A new `asn` drops all of that neighbour's stale routes, and a family that is taken off drops its own. Other changes that would reset a session leave them, as they are no less true than before.

**Test.** `tests/bgp/restart_test.cc`: `Helper.DropsTheStaleRoutesThatAChangeOfConfigRulesOut`.

**Cost.** A shadow of an earlier release may diverge at such a change, and then copies afresh.
