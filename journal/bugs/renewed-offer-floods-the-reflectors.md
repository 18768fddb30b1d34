# A replaced border B sent the reflectors its table a second time, at any rate

Bug LX2. Fixed. Effect: routing.

**Found by** a run of `crash-80-no-copy` with borders, seed 770569, in which both borders were lost with the 80 customers.

**How it showed.** For 10 million routes the backbone got 29 million updates, at up to 1.37 million a second, where the budget is 400,000.

**Cause.** Each border sent its table within the budget. Then B reset its sessions to [offer 85 s again](../borders-and-the-120-seconds.md). Its restart was over by then, so the third copy was not paced.

**Tried.** Only to pace it breaks promise 4: `spec/check restart -DOFFER=17 -DPATIENCE=5 -DWEAKEN=8`. A route that dies before it is sent again would wait 50 s for End-of-RIB, and B's loss would add 85.

**Fix.** B resets the session once the reflector has acknowledged everything, and remembers what that holds. So it goes on withdrawing routes by name, at once, while the table goes again within the budget.
What is left after 80 s goes at full speed, before End-of-RIB.

At half the budget that copy made the recovery too long. So B asks A for its half twice a second, and A, if it has nothing to pace, pauses for a second and says so.

| the scenario at a tenth of its routes and budget, in the simulator; one run each | the busiest second, of 40,000 | recovered after |
| --- | --- | --- |
| the third copy at B's half | 41,206 | 100 s |
| with A's half too | 41,195 | 77 s |

**Test.** `tests/border/budget_test.cc`: `HoldsWhileAReplacementRenewsItsOffer`, and the three after it; `tests/border/pacing_test.cc`: `PacingOfBoth`.
The run that found it has not been repeated on real programs.

**Cost.** The third copy is still sent. Until it has reached a table's end, a new or changed route of that table reaches the reflectors only by A.
