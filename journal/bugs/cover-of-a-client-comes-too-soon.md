# Over a slow link, one border can withdraw routes that the other has yet to pass on

Bug CV2. Open. Effect: routing.

**Found by** an independent test of the fix of [CV1](cover-comes-before-the-routes.md).

**How it shows.** Border A is replaced, B loses a client just then, and a link from A carries 9 kB a second. Another client falls to 1,088 of 10,300 live routes, or the other site to 6,282, until A's have arrived.

**Cause.** A says `covered_client` once it has had that client for 10 s, whether or not its other peers have those routes. For a lost peer outside it does wait for its clients, but for 30 s at most.

**Considered, not tried.** One answer for all receivers is either too early for the slowest or too late for the rest. A could mark the end of such a table in each session, and each receiver could keep B's copies until that mark.

**Until it is fixed.** Give each peer of a border a link that carries the largest customer's table, 15 bytes a route, in 10 s. The routes come back by themselves.

**Test.** `CoversOfAClient` in `tests/border/late_cover_test.cc`.
