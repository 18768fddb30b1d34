# FRR 8.4, on the config that we print, never sent a sandbox a backup route that had come back

Bug W2. Fixed. Effect: routing.

**Found by** a developer or a reviewer; which was not recorded.

**How it showed.** A backup PE withdraws its route for the primary's, a third sandbox asks for a route refresh, and the primary is lost. The backup
announces its route again. FRR listed it as advertised to that sandbox, which had not got it 130 s later, and so had no route that worked.

**Cause.** FRR's `bgp suppress-duplicates`, which is on by default. With it off the route arrives. Why FRR takes it for a duplicate was not traced;
a plain withdrawal, refresh and announcement do not show it.

**Fix.** `perch reflector-config frr` turns it off. Print that config again.

**Test.** `tests/interop/test_dead_next_hop.py`: `test_a_dual_homed_prefix_leaves_a_sandbox_that_was_down_before_its_route_came[frr]`.

**Cost.** FRR may send a sandbox an UPDATE that changes nothing. The sandbox does not pass it on.
