# A stand-in sent no ICMP errors

Bug Z31. Fixed. Effect: routing.

**Found by** the project's own tests.

**How it showed.** In `test_a_hundred_moves_lose_no_ping_and_leak_nothing` a traceroute got `*` while the owner stalled for 479 ms. Stopping the owner
for as long does the same. A sender whose packet was too big was not told either.

**Cause.** A stand-in was to say nothing, so that the owner could carry on. That went too far. An error changes no state that the owner has, and the
owner never gets the packet, so nobody else could send it.

**Fix.** A stand-in sends the errors that the owner would. Each leaves on its packet's ticket, so the gate lets out only one host's.

**Test.** `tests/forwarding/packets_test.cc`: `SendsTheErrorsThatTheOwnerWould`.

**Cost.** Each host has its own limit on errors, so a stall can let one more burst out.
