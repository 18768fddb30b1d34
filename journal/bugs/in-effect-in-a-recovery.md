# In a recovery a change was called in effect while the peers kept the old routes for 72 s more

Bug R23. Fixed. Effect: status.

**Found by** a tester.

**How it showed.** With BIRD. Both hosts were lost, and one of the customer's routers stayed away. A policy that blocked a route was then applied with `--wait`, which returned at once.

**Cause.** The new session had never sent the route, so it owed no withdrawal. But the peers held it from the session before, until End-of-RIB.

**Fix.** A revision is not in effect until each peer with a graceful session has acknowledged End-of-RIB. That goes for the revision with which a replacement starts too, unless the leader knows that it was in effect before.

**Test.** `tests/bgp/in_effect_test.cc`: `InARecoveryItWaitsUntilThePeersHaveDroppedTheOldRoutes`.

**Cost.** In a recovery with a router that stays away, `--wait` can take 85 s.
