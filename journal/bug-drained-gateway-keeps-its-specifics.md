# A drained gateway goes on getting the traffic of a customer that has a default route of its own

Bug BD17. Open. Effect: routing.

**Found by** an independent test of the borders, BD17.

**How it showed.** 5 s after a gateway's drain it still got all flows to a prefix that only it announced.

**Cause.** For a customer with its own default route, a drained gateway's routes only become a last resort.

**Until it is fixed.** Have the upstream withdraw all its routes, not only the defaults.

**Test.** `tests/interop/test_drained_gateway_keeps_its_specifics.py`. No fix has been tried.
