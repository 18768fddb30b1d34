# With no host, one partner's payload reached another, inside the gate's ICMP error

Bug QC12, QC13. Fixed. Effect: isolation.

**Found by** an independent tester.

**How it showed.** Both hosts of a service were lost. One partner sent it a packet that was too large, from an address of another, which got "packet too big" with 1,177 bytes of the payload.
And a large packet that came by the second of two ASBRs got no error at all, as that rule gave up if the best way back was by the first (QC13).

**Cause.** The gate had a rule of its own for an answer's way back, which compared the route with the sender only if an ASBR was involved.

**Fix.** The sandbox's rule is now one function, in `fib/way_back.h`, and both call it. Of paths of equal cost the gate now takes the sender's too.

**Cost.** A gate knows only the best path. So while it has no host, a customer with partners or several VPNs sends no "too big" to a sender whose own path to the source is not among the best.

**Not changed.** The rule itself. An answer still follows a forged source [behind one ASBR](one-label-for-several-vpns.md), and [from a one-way PE](service-that-looks-like-a-spoke.md) within one tenant.
To answer only by the sending PE would end path MTU discovery for every spoke of a split hub, whose config has no way to name the hub's other half.

**Test.** `WayBack.*` in `tests/fib/way_back_test.cc`. On real processes, `tests/interop/test_no_too_big_by_the_second_asbr_with_no_host.py`.
