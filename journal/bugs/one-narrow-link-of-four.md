# One narrow link among several lost a share of the long packets for good, while the site was `healthy`

Bug LK2. Fixed. Effect: routing.

**Found by** an independent test of links and joined sites, LK2.

**How it showed.** One of four links dropped packets over 1,500 bytes. Of 64 flows, 19 lost every full-size packet, with no ICMP.

**Cause.** Padded probes always left by one source port, and data by 16 others.

**Fix.** The padded probes take the ports in turn, and stay on one that shows a limit.

**Test.** `PathMtu.IsThatOfTheNarrowLinkWhicheverSourcePortTakesIt` and `tests/interop/test_one_narrow_link_of_four.py`.

**Cost.** None. The probes' budget is the same, so such a link takes up to 17 of them to find. While one link sets a limit, a yet narrower one is not looked for.
