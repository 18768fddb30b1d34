# Owner, standby and only the leader are lost or cut off, and BFD at 3 x 300 ms resets the sessions

Bug RC11. Open. Effect: outage.

**Found by** an independent record of a whole site, RC11.

**How it showed.** Owner, standby and the leader were lost together, and sessions with BFD at 3 x 300 ms were reset.

**Cause.** The shadow needs a new term, and the election before it outlasts BFD.

**Tried.** These were argued, and not built. The gate could repeat the owner's last BFD packets. But owner, standby and leader may be serving behind a partition from 0.5 s on, and a later packet would draw
the switches from them. That buys 1.4 s in all, which an election can outlast. To hold the owner's pledge in advance for every customer with BFD would make each loss of a gate with its shadow wait for a fence.

**Until it is fixed.** Keep the controllers out of the racks of I/O nodes.

**Test.** `tests/interop/test_owner_standby_and_leader.py`.
