# If one router stays away after the loss of both hosts, the gate stops forwarding at 108 s

Bug G384. Open. Effect: overload.

**Found by** a check from outside, with BIRD and Linux hosts, soon after forwarding at the gate had become the default.

**How it showed.** Owner and shadow were killed, and one of the customer's routers was stopped. The replacement had the other routers' routes within seconds, and withdrew that one's at 75 s.
At 108 s the API said for half a second that the host forwarded, and then again that the gate did. But at 112 s nothing passed while the hosts were paused, unlike at 90 s.
The customer was `recovering` until 121 s. At 1,300 packets a second none was lost; a customer that sends more than a host can carry would lose the rest.

**Cause.** By reading: `GateFsm` keeps the deadline of the last routes for as long as the owner is recovering, which lasts until no peer can hold a route from before the fault.
That deadline drops the whole table and ends the lease, though by then all the entries should be the replacement's.

**Tried.** Nothing yet. The deadline could end with the sweep.

**Test.** Expected to fail: `tests/interop/test_last_routes.py`: `test_a_replacements_table_stays_in_use_though_a_router_never_returns`. It takes two minutes, so only `scripts/interop` runs it.

**Until it is fixed.** After the loss of both its hosts, expect a customer's traffic at its new owner from 108 to 120 s, unless all its sessions are back.
