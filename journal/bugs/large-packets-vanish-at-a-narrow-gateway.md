# Customers' large packets vanish at a gateway whose MTU is under `core.mtu`

Bug PX2c. Open. Effect: routing.

**Found by** reading the fix of [PX2](narrow-gateway-stalls-routes.md), and an independent test. It is what is left of that bug.

**How it shows.** With gateways of 1,500 bytes and `core.mtu` at 9,000, a ping of 1,500 bytes between two offices gets neither an answer nor "too big". The status is `healthy`.

**Cause.** Only TCP searches for a size that passes. Tunnels are sized by `core.mtu` and by the underlay's path to the switch.

**Test.** Expected to fail: `tests/interop/test_narrow_paths_that_remain.py`: `test_a_large_packet_passes_a_narrow_gateway_or_its_sender_is_told`.

**Until it is fixed.** Set `core.mtu` to no more than the narrowest gateway or backbone link carries.
