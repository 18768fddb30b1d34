# Halfway through an upgrade, a replacement wrote a floating route over a last route

Bug XC7. Fixed. Effect: routing.

**Found by** an independent test of the fixes to last routes, XC7.

**How it showed.** With hosts upgraded and I/O nodes not yet, both hosts crashed. A slow router's packets were discarded from the moment that an unrelated static next hop was found dead. No release had this.

**Cause.** Only the first walk left floating routes out for such a gate. They were sent with the other static routes once the next hops had been judged.

**Fix.** A floating route that the walk left out stays out until the peers have sent their tables, unless something else has been published for its prefix. To leave out all would keep a withdrawn BGP route at the gate.

**Test.** `tests/sandbox/last_routes_test.cc` and `tests/interop/test_floating_route_reaches_an_earlier_gate.py`.

**Cost.** The publisher keeps those prefixes. One that resumes a stream lacks them, so it can still send them to an earlier gate if it resumes in the seconds before the next hops are judged.
