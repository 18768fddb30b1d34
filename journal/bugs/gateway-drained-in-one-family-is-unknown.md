# A customer that imports only IPv4 drops all that comes by an Internet gateway which is drained only in IPv4

Bug RB4. Open. Effect: routing.

**Found by** an independent tester.

**How it shows.** The gateway does not announce 192.0.0.8/32, so the customer drops its packets as `unknown_pe`, though the upstream is still sent the customer's prefix. A customer that knew the gateway has 120 s of grace.

**Trigger.** No fault. One of two gateways has its IPv6 default route and no IPv4 one. The customer's `vpn.import_policy` accepts all IPv4, and no IPv6.

**Cause,** as read. `PublicRoutes::due_presence()` in `bgp/public_routes.cc` is content with any entry of `whole_`, whatever its family.

**Until it is fixed.** Drain a gateway in both families together.

**Test.** `tests/interop/test_gateway_drained_in_one_family_is_unknown.py`.
