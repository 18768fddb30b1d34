# Behind a switch that snoops MLD, IPv6 hosts get no router and no lease, and cannot resolve their gateway

Bug PB5. Open. Effect: routing.

**Found by** an independent test of other routers' faults, PB5.

**How it showed.** Behind a switch that snoops MLD, a host had no IPv6 router and no lease after 20 s.

**Cause.** A sandbox sends no MLD reports.

**Until it is fixed.** Turn MLD snooping off, or make Perch's tunnel a multicast router port.

**Test.** `tests/interop/test_snooping_switch.py`. No fix has been tried.
