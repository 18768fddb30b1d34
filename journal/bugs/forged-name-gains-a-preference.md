# A tenant's name that came by an ASBR escaped what a policy sets on unnamed routes

Bug SG7. Fixed. Effect: routing.

**Found by** an independent test of the fix of [SG3](router-behind-the-core-forges-a-mark.md).

**How it showed.** A policy gave routes with `tenants: [""]` local preference 50, and accepted the rest. A router in the core copied the customer's own mark onto its route, which then had preference 100.

**Cause.** The terms for the two names were merged into one list. One that matched under only one name was left out unless it rejected, and with it went what it set.

**Fix.** The policy runs twice. If it accepts the route with its name, it runs on the route as `""`, and that alone decides and sets.

**Test.** `test_nor_does_a_name_gain_it_a_preference` in `tests/interop/test_asbr_isolation.py`. `AsbrPaths.ATenantsNameChangesNothingOnARouteThatGetsIn` tries 5,832 small policies.
