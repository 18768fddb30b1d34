# A route that one border changed and then lost was gone for two minutes, though the other had it

Bug XD1. Fixed. Effect: routing.

**Found by** an independent test of the borders' fixes, XD1. It came with [the fix for LD7](route-goes-back-in-time.md), and was never released.

**How it showed.** Border A's reflector lowered LOCAL_PREF to 0 and shut down 2 s later. The customer's router was sent a withdrawal, and had the route again after 118 s. Border B had it all along.

**Cause.** The sandbox took A's change for the route's own, and held back B's copy as replaced. A's withdrawal left only that copy, and B had nothing new to send.
The same mistake hid a route when A's copy was filtered, at once or by a later revisit, went long-lived stale or led to a PE that fell silent, and when B's copy was only in doubt.
Each change of a copy in doubt also began its wait anew, so a route that kept changing never came.

| considered | why not |
| --- | --- |
| releasing B's copy at A's withdrawal | Each route that is changed and then withdrawn would go back if B lags, which is LD7. |
| hiding it for 10 s only | Plain maintenance would still be an outage. |
| a notice from a border that loses a peer | It misses a reflector that loses its own source, and a border of the last release. |

**Fix.** No hold takes a route out of use. A sandbox cannot tell whether B lags or differs, so A's withdrawn copy *stands in*: it stays in use until B withdraws the route too, or for 10 s, and then B's takes over with no gap.
A copy that is filtered or long-lived stale holds none back, nor does a silent PE's hold back another PE's; a revisit of the table is followed within 1 s by a walk that ends such holds. Only the other border's changes prolong a doubt.

**Test.** `tests/routing/border_pair_test.cc`, which also plays 1,000 random stories of borders that differ; `tests/interop/test_healthy_borders_routes_stay.py`.

**Cost.** A withdrawn copy may be used for 10 s longer, but only while the other border has the route. If that one lags by over 10 s and keeps its session, a route that was changed and withdrawn [goes back](route-goes-back-after-a-long-lag.md), as in the last release.
So does one that is changed twice within the lag, the second time to something that the sandbox filters.
