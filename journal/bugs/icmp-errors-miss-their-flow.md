# Over equal-cost paths, ICMP errors missed the machine whose packet they quoted

Bug F27. Fixed. Effect: routing.

**Found by** a review.

**How it showed.** Two Linux servers shared an address behind equal-cost paths. Too-big messages for one went to the other, and downloads hung. That held for circuits and for PEs.

**Cause.** An error was hashed by its own addresses, and its source is some router on the way (RFC 7690). Perch's own errors toward the backbone had the same fault.

**Fix.** An error is hashed as the reply to the packet that it quotes: addresses and ports swapped. The quote's lengths and checksum are not checked, as it is cut short and may have been changed. One that is
too short to show its ports is hashed as before. RFC 7690's other remedy, a copy to every path, was not built: it multiplies packets, and a frame leaves its gate only once.

Perch's own error goes to the PE that sent the packet, if that is among the equal paths. The hash alone would be wrong where the flow's other direction leaves by another PE.

The gate now sends a host 28 more bytes of an ICMP packet, or 48 in IPv6. Otherwise each error would be recalled, and hold up the customer's later packets for a round trip.

**Test.** `tests/forwarding/icmp_over_ecmp_test.cc`, `tests/interop/test_anycast.py`.

**Cost.** One comparison for each packet at the gate, and one at the host. Other flows keep their paths.
