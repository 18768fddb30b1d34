# 120 s after a gateway is drained, all that the Internet sends through it to `internet: default` customers is dropped

Bug BD4. Fixed. Effect: routing.

**Found by** an independent test of the borders, BD4.

**How it showed.** From 120 s after a gateway's default route was withdrawn, all that it delivered was dropped as `unknown_pe`.

**Cause.** That route was all that made the gateway a known PE of a customer with `internet: default`.

**Fix.** A gateway that exports no default route announces 192.0.0.8/32 with `defaults` and NO_EXPORT, and so stays a known PE, also of sandboxes that start later or run an earlier build. To take the public label from any PE would have been simpler, but breaks the rule that only known PEs may send.
A gateway that is another vendor's PE must announce that route itself, and an import policy must let it pass.

**Cost.** One more route from each drained gateway.

**Test.** `tests/interop/test_drained_gateway_is_an_unknown_pe.py`, and `WhatADrainedGatewayStillDeliversIsAccepted` in `tests/border/internet_test.cc`.
