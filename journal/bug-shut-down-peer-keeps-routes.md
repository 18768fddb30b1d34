# A border's peer that is shut down keeps the site's routes if it has BFD

Bug G395. Open. Effect: routing.

**Found by** a review, with BIRD on a running site.

**How it showed.** `shutdown: true` was set for a BIRD reflector with `bfd`, on the config that `perch` prints. BIRD ended both sessions with "BFD session down", and still had all their routes 9 s later. Without `bfd` it said "Administrative shutdown", and dropped them at once. Removing `site.borders` did the same to one session of two.

**Cause.** Not traced. BIRD 2.0.12 takes BFD's AdminDown for a failure, and with `bfd graceful` keeps the routes as stale. That packet probably comes before the Cease, or with it.

**Test.** Expected to fail: `tests/interop/test_border_shutdown.py`: `test_reflectors_that_are_shut_down_drop_the_sites_routes`.

**Until it is fixed.** Disable the sessions at the reflector as well. Otherwise it keeps the routes until its graceful restart timers run out.
