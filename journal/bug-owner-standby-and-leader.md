# Owner, standby and only the leader are lost or cut off, and BFD at 3 x 300 ms resets the sessions

Bug RC11. Open. Effect: outage.

**Found by** an independent record of a whole site, RC11.

**How it showed.** Owner, standby and the leader were lost together, and sessions with BFD at 3 x 300 ms were reset.

**Cause.** The shadow needs a new term, and the election before it outlasts BFD.

**Until it is fixed.** Keep the controllers out of the racks of I/O nodes.

**Test.** `tests/interop/test_owner_standby_and_leader.py`. No fix has been tried.
