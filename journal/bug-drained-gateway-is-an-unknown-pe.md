# 120 s after a gateway is drained, all that the Internet sends through it to `internet: default` customers is dropped

Bug BD4. Open. Effect: routing.

**Found by** an independent test of the borders, BD4.

**How it showed.** From 120 s after a gateway's default route was withdrawn, all that it delivered was dropped as `unknown_pe`.

**Cause.** That route was all that made the gateway a known PE of a customer with `internet: default`.

**Until it is fixed.** When you drain a gateway, have its upstream stop sending through it too.

**Test.** `tests/interop/test_drained_gateway_is_an_unknown_pe.py`. No fix has been tried.
