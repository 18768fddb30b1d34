# A lost border's news stayed for 80 s, if its office then withdrew everything

Bug RA3. Fixed. Effect: routing.

**Found by** an independent tester. No release had it.

**How it showed.** Border A was lost with a route that B had yet to hear of. Within 10 s that office withdrew all its routes through B. The new route stayed at the customer's router for 80 s, not 10.

**Cause.** When the 10 s were over, the sandbox judged afresh which RDs the other border lacks altogether, and spared the one that it had emptied meanwhile.

**Fix.** It goes on from its first judgement, and can only spare fewer RDs than then.

**Cost.** None; it saves a walk of the table.

**Test.** `EitherLeads.ALostBordersNewsIsSparedNoLongerIfTheOtherThenWithdrawsAllOfThatRd` in `tests/routing/border_pair_test.cc`.
