# A partner that fills a shared service's table can have the service's own router closed

Bug GD2b. Open. Effect: outage.

**Found by** a reading of [the fix for GD2](bug-partners-routes-cut-a-shared-service.md).

**How it showed.** A partner took the table to exactly its limit. The service's router announced one route, and was sent a Cease.

**Cause.** A router answers for its own UPDATE. We tried discarding the largest PE's routes instead, which [cut a branch off from its head office](bug-wrong-partner-is-shed.md).

**Until it is fixed.** Set a service's `limits.routes` above twice the sum of its partners'.

**Test.** `KeepsItsOwnRouterThoughAPartnerHasFilledTheTable` in `tests/bgp/shed_pes_test.cc`.
