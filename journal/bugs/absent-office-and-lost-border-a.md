# Another site lost an office's routes, if that office was away for 25 s and a border A was lost too

Bug DL3. Fixed. Effect: routing.

**Found by** drawn faults in two joined sites, in virtual time: 2 seeds of 800. It was what was left of [DL1](crossed-losses-of-borders.md).

**How it showed.** Two outages in a row kept a sandbox from confirming its routes for 25 s, and the second also took border A of either site. The other site lacked the routes until the sandbox was back.

**Cause.** B passed a lost client's routes outside [for only 25 s](../borders-and-the-120-seconds.md). A's stale copy had been dropped by then, because B still had the routes.

**Fix.** That split is needed only for a peer whose timers add to ours. B now keeps the routes for 70 s toward another site too, and from 25 s on tells it each RD and when its routes must go.
That site drops them by then even if B is lost. B takes the age back once it has sent all that replaces or withdraws them. A border says in each session that it heeds ages, and one that does not is treated as before.

| not taken | why |
| --- | --- |
| Spare A's stale copy while B's is stale | A may be lost first, and the office afterwards. |
| Send the withdrawals as before, and have the other site put them off | A session that opens meanwhile would lack the routes. |
| An age for each PE, as clients are told | A border keeps one source for the PEs that share an RD, so it could miss a dead route. |
| One age for the whole session | One dead office would shorten every VPN's 85 s. |

The new messages changed the timing of seed 675, which then showed a fault of DL1's kind. A client and border A were cut off together. As that healed, B told A to drop a lost peer's routes, though the client was back only with A.
While a client is away, B now answers only a question that is 5 s old.

**Test.** `tests/border/ages_test.cc`, and `tests/border/drawn_losses_test.cc` with seeds 182, 675 and 773.

**Cost.** Two more notices. A border that has told an age cannot be handed to release 0.2.1 until it has taken that back, which is within 45 s.
