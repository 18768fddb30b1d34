# A PE that passed its limit while a config was worked through kept its routes

Bug IS3. Fixed. Effect: routing.

**Found by** an independent test of [the limit for each PE](../a-limit-for-each-pe.md).

**How it showed.** In virtual time, a partner went from 20,000 routes, its limit, to 20,100 just after a change of `vpn.import_policy`. It kept them all until its next UPDATE.

**Cause.** During the walk no PE is judged, as a removed reflector's copies may be its whole excess. Nothing judged it afterwards.

**Fix.** The end of the walk does.

**Test.** `DiscardsALeakThatEndsWhileAConfigIsWorkedThrough` in `tests/bgp/shed_pes_test.cc`.
