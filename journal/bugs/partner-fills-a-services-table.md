# A partner that fills a shared service's table can have the service's own router closed

Bug GD2b. Fixed. Effect: outage.

**Found by** a reading of [the fix for GD2](partners-routes-cut-a-shared-service.md).

**How it showed.** A partner took the table to exactly its limit. The service's router announced one route, and was sent a Cease.

**Cause.** A router answers for its own UPDATE. We tried discarding the largest PE's routes instead, which [cut a branch off from its head office](wrong-partner-is-shed.md).

**Fix.** Nobody need be blamed if they share no room. For a customer with partners, `limits.routes` holds for its routers and for the backbone, each by itself.

**Test.** `KeepsItsOwnRouterThoughAPartnerHasFilledTheTable` and `ClosesItsOwnRouterIfThatLeaks` in `tests/bgp/shed_pes_test.cc`.

**Cost.** Such a customer can hold twice its `limits.routes`. Its `memory_mb` is still one limit for both sides, so it should hold that many.
