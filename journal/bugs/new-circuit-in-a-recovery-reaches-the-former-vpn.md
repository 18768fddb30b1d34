# In a recovery, a new circuit's packets reach the VPN that the same revision takes away

Bug QR5. Open. Effect: isolation.

**Found by** an independent tester.

**How it shows.** The new circuit's first packets, up to 46, are delivered to the former VPN's other office, though no revision allows that. It showed in 7 of 10 revisions, and in none after the recovery. A route that a new import policy rejects leaks alike.

**Trigger.** A customer has lost both hosts, and is `recovering`. One revision removes its import target and adds a circuit.

**Cause,** as read. The gate holds the circuit dark and punts its packets, but sends its own lookup along (`send_lookups()` in `io/tables/lookups.cc`), which `Forwarder::next_hops_to()` puts before the sandbox's table.
The sandbox ends the darkness with its own walk, before the gate has applied the withdrawals. Until then it forwards by the gate's old route.

**Until it is fixed.** While a customer is `recovering`, add no circuit to it. Take the target away first, and add the circuit once it is `serving`.

**Test.** `tests/interop/test_new_circuit_in_a_recovery_reaches_the_former_vpn.py`. It shows the bug by chance.
