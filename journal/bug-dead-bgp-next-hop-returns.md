# After the loss of both hosts, a BGP route by a dead third party takes the traffic from its backup for 4 s

Bug XC4. Open. Effect: routing.

**Found by** an independent test of the fixes to last routes, XC4.

**How it showed.** Four routes had given way to a backup, as their next hops were off. After both hosts crashed, each lost its packets for up to 17 s.

**Cause.** A replacement holds back only static routes until their next hops have answered. It takes a BGP route's next hop for alive until it finds it dead.

**What was tried.** The replacement now checks the gate's entries at once (XC3), which leaves 4 s, against 7 s in 9a66ff08. To hold back BGP routes too has not been tried.

**Until it is fixed.** Have the router name itself as the next hop, or withdraw a route whose next hop is off.

**Test.** `tests/interop/test_dead_bgp_next_hop_returns_after_a_crash.py`. It can also fail before the crash: it allows 60 s for the first failover, which by the timers takes up to 66 s.
