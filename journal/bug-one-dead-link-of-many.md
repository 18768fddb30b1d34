# One dead link of four or more resets a protected customer's sessions, though the standby's path is clean

Bug PB3. Open. Effect: routing.

**Found by** an independent test of other routers' faults, PB3.

**How it showed.** One of four or more hashed links died. The session on it was reset 12 times in 12, and the gate moved after 11
s or never.

**Cause.** By reading: probes draw one of 16 source ports, but loss is judged for the whole path. A dead port looks like light
loss.

**Until it is fixed.** Have the underlay take dead links out of service quickly, as by BFD on each.

**Test.** `tests/interop/test_one_dead_link_of_many.py`. No fix has been tried.
