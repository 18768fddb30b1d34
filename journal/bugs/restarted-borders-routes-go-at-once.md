# If border A restarts with a customer, its live routes go after 25 s, not 70

Bug RV14. Fixed. Effect: routing.

**Found by** an independent test of recoveries, RV14.

**How it showed.** Border A restarted together with a customer, whose live routes were withdrawn after 25 s.

**Cause.** `Speaker::flush_stale_reflectors` drops a restarted border's routes while the other is up, even those that the other
lacks.

**Fix.** B's 25 s leave room for its offer to peers outside, which does not concern its clients. So it now withdraws a lost client's routes from outside at 25 s, and from its other clients at 70 s, as A does. A sandbox could not decide this by probes: A is back before they tell, and a deleted customer is silent too.

**Test.** `tests/border/second_losses_test.cc`: `ASandboxThatIsLostWithBorderAHas70SecondsAllTheSame`. On real processes, `tests/interop/test_restarted_borders_routes_go_at_once.py`.

**Cost.** B holds those routes for 45 s longer.
