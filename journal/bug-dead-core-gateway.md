# A dead core gateway blackholes its flows for 12 s beside a live one

Bug K11. Open.

**How it showed.** The gap was 10 to 12 s.

**Cause.** I/O nodes probe these gateways, but tell no host which has stopped answering.

**Tried.** No fix has been tried yet.

**Test.** Expected to fail: `tests/interop/test_dead_next_hop.py`: `test_flows_leave_a_dead_core_gateway`.

**Until it is fixed.** Take a gateway out of the site's config before you work on it.
