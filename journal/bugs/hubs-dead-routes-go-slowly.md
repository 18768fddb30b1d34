# A lost hub's dead routes stayed for up to a minute

Bug XD5. Fixed. Effect: routing.

**Found by** an independent test of the borders' fixes, XD5.

**How it showed.** A hub had a target for each spoke, and both reflectors sent a hard reset. A customer kept a dead route for 3.8 s with 20,000 spokes, and for 63 s with 60,000.

**Cause.** A table's turn at being swept read all its sources, and then removed one record.

**Fix.** The turn goes on for as long as that reading is reckoned to take, so the whole sweep is linear. An ordered set of the sources that await a sweep would have lengthened the step that marks them.

**Test.** `OneClient.ALostHubIsSweptInProportionToItsSpokes`, and `tests/interop/test_hubs_dead_routes_go_slowly.py`.

**Cost.** Such a table's turn takes up to twice as long. [The long steps](lost-hub-takes-long-steps.md) that the same test saw remain.
