# A multihop session across a link with a smaller MTU delivers no route, and is reset every 9 s

Bug CT7. Open. Effect: routing.

**Found by** an independent test of the circuits, CT7.

**How it showed.** A multihop neighbour behind a link of 1,476 bytes got none of 1,001 routes in 45 s.

**Cause.** The sandbox's segments have DF, and it ignores the ICMP errors for them.

**Until it is fixed.** Give the circuit the `mtu` of the narrowest link, or have the neighbour offer a smaller MSS.

**Test.** `tests/interop/test_multihop_session_stalls_at_a_narrow_link.py`. No fix has been tried.
