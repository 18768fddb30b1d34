# The Internet got no ICMP from a customer with a default route of its own

Bug FW4. Fixed. Effect: routing.

**Found by** an independent test of forwarding, FW4.

**How it showed.** None of 20 packets that were too big for the servers' circuit was answered.

**Cause.** The answer took the best route, the customer's own, and was dropped as `not_public`.

**Fix.** It takes the route of the gateway that sent the packet.

**Test.** `Strangers.OnTheInternetAreAnsweredPastTheCustomersOwnDefaultRoute`, and `tests/interop/test_no_too_big_for_the_internet.py`.

**Cost.** None.
