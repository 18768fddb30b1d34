# A dead reflector's routes stay for 165 s if the borders restart meanwhile

Bug RV10. Open. Effect: routing.

**Found by** an independent test of recoveries, RV10.

**How it showed.** A reflector and its PE died, and 85 s later the borders restarted. A router had the PE's route for 165 s.

**Cause.** A sandbox counts its 115 s from the border's last word, even for routes that the border was already passing on as
stale.

**Until it is fixed.** Set `shutdown` on a border's peer that has died.

**Test.** `tests/interop/test_lost_peers_routes_get_a_second_115_s.py`. No fix has been tried.
