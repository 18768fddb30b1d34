# A shared service discarded a small partner's routes, or closed its only useful session

Bug XF1, XF3. Fixed. Effect: outage.

**Found by** an independent test of [the second fix for shared services](wrong-partner-is-shed.md), XF1 and XF3.

**How it showed.** A bank with three routes, two of them filtered, lost the service when a florist leaked 600 accepted ones (XF1). While one border had no reflector, a leak closed the session to the other (XF3).

**Cause.** Any PE that was mostly filtered went first, however little room that made. One route on the other session passed for a whole copy.

**Fix.** That PE must have a tenth of the paths, and the other session half as many routes. Both are guesses at what only a count for each PE and session would tell.

**Test.** `KeepsASmallPartnerThatIsMostlyFiltered` in `tests/bgp/shed_pes_test.cc`, and `tests/interop/test_only_useful_session_is_closed.py`.
