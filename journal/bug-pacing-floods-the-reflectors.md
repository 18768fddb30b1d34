# With borders, `recovery_updates_per_s` causes the flood that it is meant to prevent, and does not bound it

Bug LD5. Open. Effect: routing.

**Found by** an independent test under load, LD5.

**How it showed.** Eight full tables lost both hosts, and their routers were back at once. Border B withdrew over 3.6 million
routes, and announced them again.

**Cause.** `Speaker::write` paces the sessions to the borders, so the tables do not arrive within B's 25 s. What leaves the site
is not paced.

**Until it is fixed.** Raise `recovery_updates_per_s` until twice the routes of any two hosts' customers fit into 20 s.

**Test.** `tests/interop/test_pacing_floods_the_reflectors.py`. No fix has been tried.
