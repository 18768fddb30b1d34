# A tenant's name that came by an ASBR escapes what a policy sets on unnamed routes

Bug SG7. Open. Effect: routing.

**Found by** an independent test of the fix of [SG3](bug-router-behind-the-core-forges-a-mark.md).

**How it shows.** A policy gives routes with `tenants: [""]` local preference 50, and accepts the rest. A router in the core copies the customer's own mark onto its route, which then has preference 100.

**Cause.** A term that matches under only one of the two names is left out unless it rejects, and with it goes what it sets.

**Until it is fixed.** Match such routes by their AS path.

**Test.** `test_nor_does_a_name_gain_it_a_preference` in `tests/interop/test_asbr_isolation.py`.
