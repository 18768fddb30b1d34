# Two minutes after a crash, `perch incidents` shows a second incident and an outage of 120 s that never happened

Bug RC2. Open. Effect: status.

**Found by** an independent record of a whole site, RC2.

**How it showed.** 120 s after a crash that lost no packet, a new incident showed an outage of 120 s.

**Cause.** The outage lasts until the recovery ends, which waits 120 s for an absent peer.

**Until it is fixed.** Go by `perch events`.

**Test.** `tests/interop/test_incidents.py`. No fix has been tried.
