# Behind borders, a recovery's withdrawals reach the reflectors at any rate

Bug EX2. Open. Effect: routing.

**Found by** [an independent check of the allowances](allowances-against-the-promises.md). It is what is left of [LD5](bug-pacing-floods-the-reflectors.md).

**How it showed.** A customer lost both hosts, and its router returned without its 20,000 routes. The reflector got 40,000 withdrawals in one second, of 2,000 allowed.

**Cause.** A border never paces withdrawals, lest dead routes stay beyond 120 s. That argues only for those that would be late: these would have taken 20 s. With direct peering one End-of-RIB does their work.

**Tried.** No fix. A border would have to hold a restarted client's withdrawals until 80 s after the fault, as it does its new routes, and dead routes would go later.

**Until it is fixed.** Size the reflectors for the withdrawal of one host's tables at once.

**Test.** `tests/interop/test_budget_is_exceeded.py`.
