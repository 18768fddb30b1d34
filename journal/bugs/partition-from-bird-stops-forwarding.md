# A partition from BIRD reflectors stops forwarding between sandboxes

Bug R28. Fixed. Effect: routing.

**Found by** a tester.

**How it showed.** The only reflector was cut off for 20 s, while sandboxes, routers and the core router still reached each other. At the hold time every sandbox dropped its backbone routes, and 250 of 700 pings were lost. When a partition from GoBGP healed, routers were sent a withdrawal of every such route, and the route again 0.3 s later.

**Cause.** Our own hold timer ends a session with a NOTIFICATION, through which routes were kept only with the N bit. BIRD 2.0.12 lacks that. And a reflector that has not restarted may return with its F bits clear, which flushed what had been kept.

**Fix.** A reflector that offered long-lived restart has its routes kept through a hold timer's expiry too. F bits count only if it says that it has restarted. The bound of 115 s from its last word is as before.

**Test.** `tests/bgp/dead_reflector_test.cc`: `CutOffReflector`.

**Cost.** Both depart from RFC 4724, toward reflectors only.
