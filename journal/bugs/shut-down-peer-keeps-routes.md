# A border's peer that is shut down keeps the site's routes if it has BFD

Bug G395. Fixed. Effect: routing.

**Found by** a review, with BIRD on a running site.

**How it showed.** `shutdown: true` was set for a BIRD reflector with `bfd`, on the config that `perch` prints. BIRD ended both sessions with "BFD session down", and still had all their routes 9 s later. Without `bfd` it said "Administrative shutdown", and dropped them at once. Removing `site.borders` did the same to one session of two.

**Cause.** BIRD 2.0.12 takes BFD's AdminDown for a failure, and with `bfd graceful` keeps the routes as stale. That packet left at once, while the Cease, like all TCP, waited for the shadow to have the journal.

**Fix.** A border keeps BFD running until the BGP connection has closed. Merely sending the two in order would fail if the Cease were lost.

**Test.** `tests/interop/test_border_shutdown.py`: `test_reflectors_that_are_shut_down_drop_the_sites_routes`. `test_reflectors_with_bfd_drop_the_sites_routes_after_a_removal` removes the peers, and the borders.

**Cost.** None known. A customer's sandbox still tells its own neighbours AdminDown at once.
