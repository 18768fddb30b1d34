# If one reflector alone moved a route to a PE that then died, packets went there for up to 110 s

Bug XD6c. Fixed. Effect: routing.

**Found by** the work on [XD6](route-goes-back-after-a-long-lag.md), whose fix brought it, and an independent test.

**How it showed.** Two PEs share an RD. One border's reflector changes a route from the first to the second, and withdraws it within 110 s, while its session stays up. The other's has the first PE's route throughout.
The sandbox goes on using the withdrawn copy. In 0.2.1 it did so for 10 s.

**Cause.** By BGP alone this looks like a border that lags, so [the withdrawn copy stands in](../../src/border/rules.md) for the older one. Only a probe can tell that its PE is dead, and only if that PE answers probes while it lives.

**Fix.** A stand-in that keeps packets from another PE must earn its time. The sandbox pings its PE every 2 s, and it ends 10 s after the last answer. So no answer gives 0.2.1's 10 s.

| also considered | why not |
| --- | --- |
| 10 s whenever the PEs differ | It brings XD6 back for every route that moves, and for every site whose reflectors are the next hops. |
| the Extended Echo that sandboxes send each other | Few other routers answer it, and Linux does not by default. |
| ARP | Only for a PE on the core's own link. |

**Test.** `tests/interop/test_route_goes_back_to_its_old_pe.py`; `AStandInForAnotherPesCopyLastsOnlyWhileItsOwnPeAnswers` in `tests/routing/border_pair_test.cc`, whose PEs now answer pings, as the lab's reflectors do.
`spec/borders.pml` has no next hops, and is unchanged.

**Cost.** Where a living PE's pings are filtered, or beyond 256 such PEs at once, a route can go back after 10 s of lag, as in 0.2.1.
