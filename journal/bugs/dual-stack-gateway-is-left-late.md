# A gateway that also has an IPv6 default route is not left at once: its IPv4 traffic is lost until its whole table is withdrawn

Bug BD8. Fixed. Effect: routing.

**Found by** an independent test of the borders, BD8.

**How it showed.** A gateway with 900,000 IPv4 routes lost its router. Flows reached the other gateway after 5 to 11 s.

**Cause.** A gateway is in service while it has a default route of either family, and `::/0` is withdrawn last.

**Fix.** Service is judged for each family, in the sandbox and at the gate, and a flush takes both default routes before the rest.

**Cost.** A field in the gate's table, which an earlier gate skips. A gateway that lacks one family's default route no longer gets that family's traffic.

**Test.** `tests/interop/test_dual_stack_gateway_is_left_late.py`, and `AGatewayIsLeftInTheFamilyWhoseDefaultRouteItLacks` in `tests/border/internet_test.cc`.
