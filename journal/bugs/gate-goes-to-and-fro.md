# In a site of three racks, busy customers' gates move to and fro twice a second

Bug QL4. Open. Effect: overload.

**Found by** an independent tester.

**How it shows.** Each second the leader moves a gate for `load`, and 20 ms later back for `racks`, with no end. The busy gate is never relieved. No packet was lost, but each move is a handover on the busiest gate.

**Trigger.** No fault, and steady load. Three racks each have a host and an I/O node. One gate is busier than the others, and has no more than the mean number of customers. It needs no `capacity_pps`.

**Cause,** as read. `Review::serves()` in `controller/planning/moves.cc` lets a gate move into the shadow's rack, and expects the shadow to leave. But `run()` reviews the gate first, and the only gate without a grave risk is the one just left.
Only `has_its_share()` could refuse that, and it counts customers, not packets.

**Until it is fixed.** Have enough I/O nodes that none carries over 50,000 packets a second or lacks headroom, so that no gate is moved for its load. In a site with a rack for each node, the gate moves once.

**Test.** `tests/interop/test_gate_goes_to_and_fro.py`.
