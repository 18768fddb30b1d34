# A packet that leaves an office with a TTL of 5 arrives behind the MPLS core with 253

Bug QP8. Open. Effect: routing.

**Found by** an independent tester.

**How it shows.** The TTL grows on the way, though the manual says that the other PEs need no change. By reading, traceroute shows no hop behind such a PE, and a packet that loops through it never expires.

**Trigger.** The ASBR swaps the label. The PE behind it copies the label's TTL into the packet, as Linux does by default (RFC 3032, 2.4.3).

**Cause,** as read. `write_label()` in `fib/rewrite.h` gives every label a TTL of 255. That is the pipe model of RFC 3443, which needs the PE that pops the label to agree.

**Until it is fixed.** Turn off the propagation of the TTL on every PE behind an ASBR. On Linux that is `net.mpls.ip_ttl_propagate=0`.

**Test.** `tests/interop/test_ttl_grows_across_the_core.py`.
