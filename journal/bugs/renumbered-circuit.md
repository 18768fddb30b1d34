# Next hops were not judged again when a circuit's subnets changed

Bug R7, F7. Fixed. Effect: routing.

**Found by** a review from outside, at d166386.

**How it showed.** A route through a subnet that had been removed stayed best, beside a working backup. Routes through
one that had been added were never learned.

**Cause.** A next hop was checked only as its UPDATE arrived.

**Fix.** When a circuit's addresses change, the table's walk drops its routers' routes whose next hop has left it, and
the routers are asked for their routes again. One that cannot be asked is reset, but only if it has had a next hop
refused.

**Test.** `tests/bgp/renumbering_test.cc`: `Renumbering.*`. `tests/interop/test_renumbering.py`, and
`test_changed_subnets.py` with BIRD.

**Cost.** The routers on that circuit send their tables again. The layout of a copy changed.
