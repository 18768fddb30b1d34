# As a border returns from a silence, packets can take routes that were already withdrawn

Bug IR1. Fixed. Effect: routing.

**Found by** a reading of the run of `gate-silent` that showed [NT5](false-path-down-spends-the-standbys.md), with borders and seed 70110.

**How it showed.** 33 packets of 7 customers left for the backbone by routes that had been withdrawn 3 to 9 s before, and whose withdrawal a router of theirs had heard. Each stayed in its own customer's VPN.

| at, s | what happened |
| --- | --- |
| 28 to 38 | Border A's gate is paused, with no standby and no leader. |
| 35.6 to 37.4 | The seven sandboxes' sessions to A time out. Only then do their routers hear the withdrawals, as bad news needs both borders. |
| 38.05 | A restarts its four sessions to reflectors. They are up at 38.17, and those of the sandboxes by 38.23. |
| 38.27 to 38.55 | The 20 packets that the report describes take those routes, with no delay. |

**Cause.** A border that may have been cut off sends a returning client nothing until its own stale routes are gone. It took a young session to its sibling for the sign of a cut.
But that session has a hold time of 15 s, and those to sandboxes and reflectors have 9 s. So after a silence between the two, it sent its old table to each sandbox that was back before the reflectors' End-of-RIB.
In virtual time that brings back all of 10,000 withdrawn routes. The run's pause was 10 s; that it met this cause is inferred from its times.

Reading found a second way. The wait ended as soon as the stale routes were marked for the sweep, and such routes are sent until it reaches them.

**Fix.** For a client, a missed keepalive of the sibling counts as a young session does, for 10 s. And the wait lasts until the sweep is over.

**Wrong guesses.** The woken gate's old table: three of the seven had left that gate as its pause began. Then, that a resumed border kept a session to its sibling which the other end had given up. Restarting it changed nothing, as it had not expired.
Four earlier attempts on real programs, with a pause of 10 s and one scripted reflector, had not repeated it.

**Cost.** For 10 s after its sibling has missed a keepalive, a border that has stale routes or lacks a client also keeps a returning client waiting, for 10 s at most.
At first it did so with peers outside too. Seed 93 of `DrawnLosses` then lost a live route: the sibling had crashed, and its replacement came too late to keep its routes at the other site.

**Left.** The wait lasts 10 s at most, which is [IR1b](old-table-after-ten-seconds.md). And the sibling's keepalives are 3.75 s apart. With a `hold_s` under about 7 s, a cut can end the other sessions and go unnoticed there. That was not tried.

**Test.** `Woken` and `NorDoesOneWhoseSessionToItsSiblingHasOutlastedTheCut` in `tests/border/second_losses_test.cc`.
