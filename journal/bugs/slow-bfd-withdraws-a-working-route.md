# Adding slow BFD withdraws a static route that works

Bug CR5. Fixed. Effect: routing.

**Found by** an independent search for crashes and stalls, CR5.

**How it showed.** BFD with an interval of 10 s was added to a working static route, which was withdrawn for 2 s.

**Cause.** A session has 5 s to come up, whatever its interval.

**Considered.** Allowing several intervals, which would hold up a recovery for minutes.

**Fix.** Until a session is up it sends, and asks for, a packet a second. While routes await it, its packets have the Poll bit, which a router answers at once even if its own timers are slow.

**Test.** `BfdUsers.SlowTimersAtEitherEndWithdrawNothing`, and `tests/interop/test_slow_bfd_withdraws_a_working_route.py`.

**Cost.** None.
