# The gate dropped gratuitous ARP on the core, so a gateway's failover blackholed backbone traffic for 12 s

Bug F4. Fixed. Effect: routing.

**Found by** a review from outside, at d166386.

**How it showed.** A second core router took over the gateway's address and announced it five times. The gap was 12.1 s.

**Cause.** A broadcast ARP on the core went only to the sandbox that owns its target address.

**Fix.** A gate gives every one of its customers a gratuitous ARP from a gateway, a reflector or the collector, if it comes by one of the core's switches. Each such sender gets five a second, with a burst of ten.

**Test.** `tests/interop/test_redundant_routers.py`, `test_packets_follow_a_core_gateway_that_announces_its_new_place`.

**Cost.** Each such announcement is one small frame to the host of each customer. A sandbox journals it only if it is news.
