# The status says healthy while the borders drop routes for lack of memory

Bug G394. Fixed. Effect: status.

**Found by** a review, with BIRD on a running site.

**How it showed.** In the run of [G393](public-prefixes-share-a-borders-memory.md), border A held 66,229 of a customer's 120,003 routes, and the upstream router lacked almost half of the public ones. `perch status` said healthy, and listed no problem.

**Cause.** A border noted the targets of the routes that it dropped, but only its list of peers showed them. The leader was not told.

**Fix.** A border reports one peer and target whose routes it lacks, and the status has the problem `border_lacks_routes` until the border asks for them again. That includes routes which were discarded before a customer imported their target, for up to a minute.

**Test.** `tests/interop/test_internet_isolation.py`: `test_the_status_names_a_border_that_drops_routes`.
