# Full-size packets to a tagged or jumbo circuit vanish in a narrow underlay, with no ICMP, while the status says `healthy`

Bug CT4. Open. Effect: routing.

**Found by** an independent test of the circuits, CT4.

**How it showed.** A tagged or jumbo circuit lost every full-size packet for 45 s, with no ICMP and no problem in the status.

**Cause.** The leader chooses whom to probe by `mtu` without the tags, and not at all for circuits that name no router.

**Until it is fixed.** Make sure that the underlay carries each circuit's `mtu` with its tags and 50 bytes.

**Test.** `tests/interop/test_narrow_path_goes_unmeasured.py`. No fix has been tried.
