# With no host left, traffic stops after half a minute, though the gate has the routes

Bug G383. Open. Effect: routing.

**Found by** a check from outside, with BIRD and Linux hosts, soon after forwarding at the gate had become the default.

**How it showed.** All hosts were paused while a Linux host sent numbered packets. The gate should have forwarded for 108 s. IPv6 stopped after 27 s and IPv4 after about 32 s,
when the sender's neighbour entries for its gateway had aged and its probes went unanswered.

**Cause.** Only a sandbox answers ARP and ND for its addresses. The gate passes the requests to an owner that is not there.

**Tried.** Nothing yet. The gate has the addresses and the MAC in its config, and could answer under its lease.

**Test.** Expected to fail: `tests/interop/test_last_routes.py`: `test_a_gate_with_no_host_forwards_for_a_sender_whose_neighbour_entry_has_aged`.

**Until it is fixed.** Keep a host on which a replacement can start. Routers whose neighbour entries last for minutes are seldom affected.
