# A drained gateway goes on getting the traffic of a customer that has a default route of its own

Bug BD17. Fixed. Effect: routing.

**Found by** an independent test of the borders, BD17.

**How it showed.** 5 s after a gateway's drain it still got all flows to a prefix that only it announced.

**Cause.** For a customer with its own default route, a drained gateway's routes only become a last resort.

**Fix.** Such a customer filters a drained gateway's routes.

**Cost.** Those routes are withdrawn from the customer's routers while the drain lasts.

**Test.** `tests/interop/test_drained_gateway_keeps_its_specifics.py`, and `ADefaultRouteOfItsOwnLeavesADrainedGatewayNotEvenTheLongestMatch` in `tests/border/internet_test.cc`.
