# A route can go back once if one border lags and the other fails

Bug XD6b. Open. Effect: routing.

**Found by** the work on [XD6](route-goes-back-after-a-long-lag.md), of which it is the remainder.

**How it shows.** One border has passed on a change, and the other has not. The first then loses its session, or changes the route to something that the sandbox filters. The slower one's old copy is used until it catches up.
It is also used after 10 s, if it is better than what has replaced it, or if the route was withdrawn before that border first sent it. [No design can avoid those two](../two-borders-copies.md#what-no-design-can-do) without using a worse route elsewhere.
A withdrawn route can also come back with the table of a reflector that lost and regained its own source, as its border then says nothing: if that border withdrew it last, or no route of the RD is left.

**Seen in runs.** `perch-sim --backbone asbrs --ordeal chaos 931012` fails by it, at adbeba58 too. A route came back, and a router heard that by border B while A was out of reach. B then lost both ASBRs.
0.27 s later, one packet took its own customer's covering route. The lab is right to count that.

`controllers`, with seed 287811 and routes up to 55 s late, may have met the case of 10 s. One customer's eight routers got 16 unexplained updates. The four that the report lists announce one route 13.9 s after its last change.
The nodes' logs were not kept, so that is not confirmed.

**Cause.** The faster border's copy is flushed or replaced, and so cannot stand in.

**Until it is fixed.** Nothing needs doing: the route is right again once the slower border has caught up.

**Test.** `NorThoughTheFasterLosesItsSessionWhileTheOtherLags` in `tests/routing/border_pair_test.cc`.
