# If one reflector alone moves a route to a PE that then dies, packets go there for up to 110 s

Bug XD6c. Open. Effect: routing.

**Found by** the work on [XD6](bug-route-goes-back-after-a-long-lag.md), whose fix brought it, and an independent test.

**How it shows.** Two PEs share an RD. One border's reflector changes a route from the first to the second, and withdraws it within 110 s, while its session stays up. The other's has the first PE's route throughout.
The sandbox goes on using the withdrawn copy. In 0.2.1 it did so for 10 s.

**Cause.** By BGP alone this looks like a border that lags, so [the withdrawn copy stands in](../src/border/rules.md) for the older one. Only a probe can tell that its PE is dead, and only if that PE answers probes while it lives.

**Test.** Expected to fail: `tests/interop/test_route_goes_back_to_its_old_pe.py`: `test_a_withdrawn_route_to_a_dead_pe_soon_yields_to_the_other_borders`.

**Until it is fixed.** Give each PE an RD of its own, or have every PE peer with both borders' reflectors.
