# A drained Internet gateway got traffic from a sandbox that started afterwards

Bug G397. Fixed. Effect: routing.

**Found by** a review, with BIRD on a running site.

**How it showed.** One of two gateways withdrew its default routes, which the manual says drains it, and its router then stopped answering. A customer with `internet: full` moved all its 16 flows away. After it had lost owner and shadow, 9 of them went to the drained gateway again, and stayed. So did 8 of 16 flows of a customer that was changed to `full` after the drain.

**Cause.** A sandbox marked a gateway as leaving only when it saw that gateway's default route go. One that never had the route took it for a gateway that sends none.

**Fix.** The rule now has no memory: a gateway is in service while it sends a default route. Letting the borders remember would have moved the fault to their restart.

It had a relative. A leaving gateway's packets follow the default route, so a customer whose default route is its own, or is filtered, never left one. For such a customer the drained gateway's routes
now become a last resort. That walks its table, which the others are spared.

**Test.** `tests/interop/test_drained_gateway.py`. `tests/border/internet_test.cc`: `ASandboxThatStartsAfterADrainAvoidsThatGatewayToo`, `SoDoesOneWithADefaultRouteOfItsOwn`.

**Cost.** A gateway that has only some routes, as at an exchange, must send a default route too, with a low preference.
