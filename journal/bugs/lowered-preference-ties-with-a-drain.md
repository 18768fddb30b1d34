# A policy that lowered the local preference by 100 undid graceful shutdown

Bug AB7. Fixed. Effect: routing.

**Found by** a test of relative local preference. It was never released.

**How it showed.** A backup line had `local_pref_change: -100`. The main line got `graceful_shutdown`, and kept the traffic by its shorter AS path. The same held between PEs, with the change in `vpn.export_policy`.

**Cause.** Both routes had preference 0, which is all that RFC 8326 has to say "last".

**Considered.** A step of its own in the choice of a best path, which other vendors' PEs would not have. Raising a written `local_pref: 0` too, which is stored, and is how an export policy drains a customer toward an ASBR.

**Fix.** A relative change stops at 1, unless the route had 0 already.

**Test.** `tests/bgp/low_preferences_test.cc`.

**Cost.** None.
