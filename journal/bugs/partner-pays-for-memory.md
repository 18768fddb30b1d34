# A partner loses its routes if another has all but filled a shared service's memory

Bug SX8b. Open. Effect: outage.

**Found by** a reading of [the fix for SX8](partner-pays-for-a-leak.md).

**How it shows.** In virtual time, a florist stays within `limits.routes`, and stops just short of the service's `limits.memory_mb`. The bank then adds routes, and loses all of its own.

**Cause.** Memory is one sum, and the PE whose UPDATE breaks it is discarded.

**Considered, not tried.** Refusing only the routes that do not fit. The memory would stay full, and the service's own routers would be closed for their next route.

Shedding the PE that is furthest over an equal share would spare a small partner, but not the bank, which has two thirds. The test's inputs are also those of a large leak that grows beside a small partner.
So only a share for each partner in the config can say who is at fault, and only refusing new routes can spare the bank its old ones. Neither was built.

**Until it is fixed.** Give a shared service a `limits.routes` so low that its partners' routes fit its `limits.memory_mb` even if one of them has that many.

**Test.** `CostsNoPartnerItsRoutesIfALeakStopsJustShortOfIt` in `tests/bgp/shed_pes_test.cc`.
