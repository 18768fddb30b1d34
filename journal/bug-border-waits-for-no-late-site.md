# As a long cut from the reflector heals, the first site that is back withdraws the live routes of the others

Bug RV13. Open. Effect: routing.

**Found by** an independent test of recoveries, RV13.

**How it showed.** Two sites were cut from their reflector for 90 s, and came back 4 s apart. The first lacked the other's route
for 2 to 3 s.

**Cause.** A border flushes stale routes at End-of-RIB. Unlike a sandbox, it does not wait for the reflector's late clients.

**Until it is fixed.** Join the sites border to border, or use two reflectors.

**Test.** `tests/interop/test_border_waits_for_no_late_site.py`. No fix has been tried.
