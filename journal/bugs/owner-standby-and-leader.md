# Owner, standby and only the leader are lost or cut off, and BFD at 3 x 300 ms resets the sessions

Bug RC11. Fixed. Effect: outage.

**Found by** an independent record of a whole site, RC11.

**How it showed.** Owner, standby and the leader were lost together, and sessions with BFD at 3 x 300 ms were reset.

**Cause.** The shadow needs a new term, and the election before it outlasts BFD.

**Tried.** On paper: the gate could repeat the owner's last BFD packets. But owner, standby and leader may be serving behind a partition from 0.5 s on, and a later packet would draw
the switches from them. That buys 1.4 s in all, which an election can outlast. To hold the owner's pledge in advance for every customer with BFD would make each loss of a gate with its shadow wait for a fence.

**Fix.** The gate repeats those packets only while its lease lasts, so no other gate has started. But it raises their multiplier, so that the routers wait 3 s (`src/io/handover/bfd_grace.h`).
The next owner's first packet restores the detection time.

The real case also failed whenever the lost controller was the first, in 0.2.0 too. Its nodes share a namespace, where etcd's connections came from the first address, so the other two lost each other as well.

**Test.** `tests/sim/slow_failover_test.cc`: `OwnerAndStandbyLost`; `tests/interop/test_owner_standby_and_leader.py`.

**Cost.** If no leader comes, routers notice the loss of owner and standby after up to 3.4 s, whatever their BFD. From the lease's end until the new term, packets wait at the gate, and are lost after a second.
A gate with no table has no lease, and sends nothing.
