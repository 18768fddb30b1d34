# A route went back if a border lagged by over 10 s

Bug XD6. Fixed. Effect: routing.

**Found by** the work on [XD1](healthy-borders-routes-stay-hidden.md), from an independent test of the borders' fixes. It was what was left of [LD7](route-goes-back-in-time.md).

**How it showed.** A route changed and was then withdrawn. One border passed on neither for over 10 s, and kept its session. The sandbox used that border's old copy again until it caught up.

**Cause.** A route has no version. The sandbox heard just the same when the first border's reflector was drained and shut down, so every hold but one was short.

**Fix.** A drain [holds nothing back any more](../two-borders-copies.md), and a border says when it has lost a peer. So a hold that nobody misses, and the stand-in for it, last 110 s.

**Test.** `tests/interop/test_route_goes_back_to_its_old_pe.py`; `ARouteThatWasChangedAndWithdrawnOutlastsALongLag` in `tests/routing/border_pair_test.cc`.

**What is left.** A route still [goes back if the faster border is lost](route-goes-back-when-the-faster-border-is-lost.md).
