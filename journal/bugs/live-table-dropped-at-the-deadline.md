# If one router stayed away after the loss of both hosts, the gate stopped forwarding at 108 s

Bug G384. Fixed. Effect: overload.

**Found by** a check from outside, with BIRD and Linux hosts, soon after forwarding at the gate had become the default.

**How it showed.** Owner and shadow were killed, and one of the customer's routers was stopped. The replacement had the other routers' routes within seconds, and withdrew that one's at 75 s.
At 108 s the API said for half a second that the host forwarded, and then again that the gate did. But at 112 s nothing passed while the hosts were paused, unlike at 90 s.
The customer was `recovering` until 121 s. At 1,300 packets a second none was lost; a customer that sends more than a host can carry would lose the rest.
In the first runs the dead router's route also forwarded until 108 s, and the gate's drain waited as long. That part was [the late sweep](gate-sweeps-after-the-peers.md).

**Cause.** The deadline held for as long as the owner was recovering, which lasts until every peer has acknowledged End-of-RIB. The table had been swept at 75 s, and had only live routes.

**Fix.** The deadline ends once the gate's table is wholly that of an owner which has its peers' tables. If that owner is lost too, the next deadline runs from when it was last heard, and not from the first fault.
The gate goes by what it has applied itself. The owner's word alone could lift the deadline from a table that had not been told to sweep.

**Test.** `tests/sim/lost_hosts_test.cc`: `LostHostsAndRouter.LeaveOnlyLiveRoutesAfterEndOfRibWhichTheDeadlineSpares`. It also checks that the absent router's routes forward at 70 s, and not at 76 s.
And `tests/interop/test_last_routes.py`: `test_a_replacements_table_stays_in_use_though_a_router_never_returns`, which takes two minutes, so only `scripts/interop` runs it.

**Cost.** None known.
