# A router can hide any route from BMP

Bug V4. Open.

**How it showed.** A route padded with 4,030 bytes of attributes reached the reflector, while the collector was sent a withdrawal.

**Cause.** The monitor withdraws whatever exceeds the size that leaves room for VPN headers.

**Tried.** No fix has been tried yet.

**Test.** Expected to fail: `tests/interop/test_bmp_faults.py`: `test_a_router_cannot_hide_a_route_from_the_collector`.

**Until it is fixed.** Use `perch show routes`, and not BMP alone, to audit what a customer announces.
