# The status says healthy while the borders drop routes for lack of memory

Bug G394. Open. Effect: status.

**Found by** a review, with BIRD on a running site.

**How it showed.** In the run of [G393](bug-public-prefixes-share-a-borders-memory.md), border A held 66,229 of a customer's 120,003 routes, and the upstream router lacked almost half of the public ones. `perch status` said healthy, and listed no problem.

**Cause.** A border notes the targets of the routes that it drops, but only its list of peers shows them. The leader is not told.

**Test.** Expected to fail: `tests/interop/test_internet_isolation.py`: `test_the_status_names_a_border_that_drops_routes`.

**Until it is fixed.** Look for `incomplete_targets` in `perch show peers border:a --json`, and the same for `border:b`. If there are any, raise `borders.memory_mb`.
