# `remove_private_as` hid the neighbour's own AS

Bug F26. Fixed. Effect: routing.

**Found by** a review, which compared Perch with FRR.

**How it showed.** An office in AS 65001 had two routers. The second was sent the first one's prefix with the path `64500`, and installed it. FRR sends `64500 65001`.

**Cause.** Every private AS but ours was removed, so the neighbour's loop check had nothing to find.

**Fix.** The neighbour's AS stays. `as_override` still replaces it, for sites that share an AS and should take each other's routes.

**Test.** `Routes.KeepTheNeighboursOwnPrivateAsUnlessItIsOverridden` in `tests/bgp/routes_test.cc`, and `tests/interop/test_remove_private_as.py`.

**Cost.** Neighbours with this option share rendered attributes only if they are in the same AS.
