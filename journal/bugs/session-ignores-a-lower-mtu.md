# A BGP session went on sending frames over a circuit's lowered MTU, and stalled

Bug B50. Fixed. Effect: routing.

**Found by** a tester.

**How it showed.** A circuit's `mtu` went from 9000 to 1500, and then the router's port. The next large update never arrived, until the router's hold timer reset the session. Meanwhile the site was `healthy`.

**Cause.** A connection kept the MSS of its handshake.

**Fix.** A new config lowers the MSS of each session's connections. A larger segment that is in flight is split if it must be sent again.

**Test.** `tests/bgp/configure_test.cc`: `ALowerMtuLimitsTheSegmentsOfASessionThatIsUp`. `tests/tcp/transfer_test.cc`: `GoesOnInSmallerSegmentsWhenTheMtuFallsUnderThoseInFlight`.

**Cost.** The MSS rises again only with the next session. A copy may now hold segments in flight that are longer than the MSS, and more than 512 of them. An earlier build refuses such a copy, and diverges at the first large update after such a change.
