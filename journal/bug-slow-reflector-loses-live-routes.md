# When a large customer is lost for good, a reflector on a slow link loses the other customers' routes too

Bug EX3. Open. Effect: routing.

**Found by** [an independent check of the allowances](allowances-against-the-promises.md). It is the cost of [the fix for BD6](bug-slow-reflector-keeps-dead-routes.md).

**How it showed.** A customer with 120,000 routes lost both hosts and its router. After 109 s a reflector behind 256 kbit/s dropped a bystander's one route, until it was sent again.

**Cause.** The border resets a peer that cannot read the withdrawals in time, as any design must. But it does so at 110 s, and tells it to keep nothing. Where the live routes fit the link, an earlier and graceful reset would let End-of-RIB take only the dead ones.

**Tried.** No fix.

**Until it is fixed.** Give each peer of a border a link that carries the largest customer's withdrawals, 15 bytes each, in 30 s.

**Test.** `tests/interop/test_slow_reflector_loses_live_routes.py`.
