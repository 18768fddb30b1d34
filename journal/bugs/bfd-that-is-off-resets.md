# After `bfd` is taken off a neighbour but not off its router, an outage of 5 s still resets the session once

Bug YF2. Fixed. Effect: routing.

**Found by** an independent test of the fixes to circuits, YF2.

**How it showed.** BIRD ended BGP as soon as the line was back.

**Cause.** Perch's end of the idle BFD session expires by the router's multiplier, and the router takes that for a failure.

**Fix.** An idle session bears 255 s of silence, as long as it asks the router to. If `bfd` is turned on again during such a silence, a new session begins, since the old one would fail at once.

**Test.** `BfdUsers.AnIdleSessionOutlastsAnOutageButNotARouterThatHasLeftIt`, and `tests/interop/test_bfd_that_is_off_resets.py`.

**Cost.** A router that stops its BFD without a word is sent a packet a second for 255 s more, and the session is shown as up meanwhile.
