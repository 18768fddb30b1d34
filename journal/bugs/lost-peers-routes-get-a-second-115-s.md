# A dead reflector's routes stay for 165 s if the borders restart meanwhile

Bug RV10. Fixed. Effect: routing.

**Found by** an independent test of recoveries, RV10.

**How it showed.** A reflector and its PE died, and 85 s later the borders restarted. A router had the PE's route for 165 s.

**Cause.** A sandbox counts its 115 s from the border's last word, even for routes that the border was already passing on as
stale.

**Fix.** With each PE of a lost reflector, a border tells its clients how long its routes have left. A client that loses the border flushes those stale routes then.

**Test.** `tests/border/second_losses_test.cc`: `ALostReflectorsRoutesGetNoMoreTimeWhenTheBordersRestart`. On real processes, `tests/interop/test_lost_peers_routes_get_a_second_115_s.py`.

**Cost.** One more notice to a client for each such PE.
