# One host's crash resets a session of every customer, if a border's shadow is behind

Bug RV16. Open. Effect: routing.

**Found by** an independent test of recoveries, RV16.

**How it showed.** A border's host crashed while its shadow was behind, and every customer's session to that border was reset.

**Cause.** A shadow that is behind can only restart the sessions, and a border has one with every customer.

**Until it is fixed.** Nothing need be done. The other border keeps the routes meanwhile.

**Test.** `tests/interop/test_borders_shadow_is_behind.py`. No fix has been tried.
