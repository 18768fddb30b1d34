# When one host is short of memory, a shadow moves between two racks 50 times a second

Bug QM1. Open. Effect: overload.

**Found by** an independent tester.

**How it shows.** The leader moves the shadow for `crowded`, and 20 ms later back for `racks`, with no end. Each is a new term.

**Trigger.** No fault. A customer outgrows its shadow's host. The only host with room is in its gate's rack, and the gate cannot move to mend that.

**Cause,** as read. As in [QL5](shadow-goes-to-and-fro.md), `Search::misfit()` asks no room of a host that still reports its copy. Here it is `racks` that goes back, for which `Review::serves()` checks no room either. A fix for `crowded` alone would leave this.

**Until it is fixed.** Keep room for the largest customer on a host in every rack.

**Test.** `tests/interop/test_shadow_goes_to_and_fro_between_racks.py`.
