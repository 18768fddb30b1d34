# A static route stays in use with its BFD down, after `bfd` is taken off and put back

Bug GD19. Fixed. Effect: routing.

**Found by** an independent test of the guards, GD19.

**How it showed.** `bfd` was removed and added again while the router's had died. 25 s later the packets still took that next hop.

**Cause.** The ending session is reused with its old verdict, and a verdict is never judged again.

**Fix.** When routes begin to use a session that is not up, it has 5 s to come up, unless it has failed while a neighbour used it.

**Test.** `BfdUsers.ASessionThatIsWantedAgainMustComeUpAgain`, and `tests/interop/test_static_bfd_verdict_outlives_its_session.py`.

**Cost.** None.
