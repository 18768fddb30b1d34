# A route can go back once if a border lags by over 10 s

Bug XD6. Open. Effect: routing.

**Found by** the work on [XD1](bug-healthy-borders-routes-stay-hidden.md), from an independent test of the borders' fixes. It is what is left of [LD7](bug-route-goes-back-in-time.md).

**How it shows.** A route changes and is then withdrawn. One border passes on neither for over 10 s, and keeps its session. The sandbox uses that border's old copy again until it catches up.
With a shorter lag the same happens if the faster border loses its session, or changes the route again to something that the sandbox filters.

**Cause.** A route has no version. The sandbox hears just the same when the first border's reflector is drained and shut down, and then the other's copy is the right one.

**What was tried.** Holding the old copy back for 120 s, which made that maintenance an outage.

**Until it is fixed.** Nothing needs doing: the route is right again once the slower border has caught up.

**Test.** `tests/interop/test_route_goes_back_to_its_old_pe.py`.
