# A flood of TCP at a closed port of a circuit's address reset that circuit's sessions

Bug B40. Fixed. Effect: routing.

**Found by** a tester.

**How it showed.** With `control_pps: 500`, 5,000 SYNs a second for port 80 reset the circuit's BGP session by BFD, four times in 15 s.

**Cause.** [B38's fix](other-floods-use-up-control.md) still counted TCP for any port against `control_pps`, with BFD, at the gate and in the sandbox.

**Fix.** On a customer's circuit only segments from or to port 179 count there. The rest is treated as UDP for a closed port is.
The core, which also carries BMP, is as it was: all TCP for the core address counts.

**Test.** `tests/node/ping_flood_test.cc` for the gate, and `Packets.AreAnswered` in `tests/forwarding/packets_test.cc` for the sandbox.
The segments of `tests/sandbox/control_cost_test.cc` were for port 0, and are now for 179.

**Cost.** A closed TCP port of a circuit's address answers with ICMP's port unreachable, at the rate for errors, and no longer with a reset.
