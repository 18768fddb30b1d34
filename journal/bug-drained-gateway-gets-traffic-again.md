# A drained Internet gateway gets traffic from a sandbox that starts afterwards

Bug G397. Open. Effect: routing.

**Found by** a review, with BIRD on a running site.

**How it showed.** One of two gateways withdrew its default routes, which the manual says drains it, and its router then stopped answering. A customer with `internet: full` moved all its 16 flows away. After it had lost owner and shadow, 9 of them went to the drained gateway again, and stayed. So did 8 of 16 flows of a customer that was changed to `full` after the drain.

**Cause.** `InternetGateways::review` marks a gateway as leaving only when it sees that gateway's default route go. A sandbox that never had the route takes it for a gateway that sends none.

**Test.** Expected to fail: `tests/interop/test_drained_gateway.py`: `test_a_drained_gateway_gets_no_traffic_from_a_sandbox_that_starts_later`.

**Until it is fixed.** To drain a gateway, withdraw its table as well as its default routes.
