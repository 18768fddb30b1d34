# A multihop session across a link with a smaller MTU delivers no route, and is reset every 9 s

Bug CT7. Fixed. Effect: routing.

**Found by** an independent test of the circuits, CT7.

**How it showed.** A multihop neighbour behind a link of 1,476 bytes got none of 1,001 routes in 45 s.

**Cause.** The sandbox's segments have DF, and it ignores the ICMP errors for them.

**Considered.** Lowering the MSS on an ICMP error, which can be filtered or forged, or after timeouts, which any outage causes too.

**Fix.** A multihop session's MSS is that of a path of 576 bytes in IPv4 and 1,280 in IPv6, in both directions. A border's segments to a peer beyond a gateway leave without DF.

**Test.** `MultihopNeighbour.GetsItsRoutesAcrossANarrowLink`, and `tests/interop/test_multihop_session_stalls_at_a_narrow_link.py`.

**Cost.** A multihop neighbour's table takes 2.7 times as many IPv4 segments.
