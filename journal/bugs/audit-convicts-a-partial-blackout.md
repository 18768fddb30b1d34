# The audit convicted correct behaviour in a blackout that had missed two nodes

Bug C8. Fixed. Effect: tests.

**Found by** the audit.

**How it showed.** In `scripts/audit --minutes 60 --seed 86401`, `routers_never_return` killed nine of the eleven nodes for 60 s, and cut the routers off for 135 s. The audit reported 54 of `withdrawal`, 2 of `false_state` and 36,850 of `unexplained_update`.

**Cause.** Its excuses took for granted that this episode kills every node. The captures show that Perch was right each time:

- Two customers lost both hosts, with no controller left to name a replacement. Their sessions had offered 9 + 21 s, and the reflectors dropped their routes 30 s after the last message. That was excused only if every host was down.
- Two others ran on. They were shown as `serving` with 2 of 4 sessions, and their two sessions to the reflectors were never broken. The audit took its own cut of the circuits for a sandbox that is down.
- One of those withdrew 20,005 routes as its routers' timers ran out, and announced each once when they returned. The check never forgot a route that had been withdrawn, and its excuse ended 40 s after the reset.

**Fix.** Three more things are excused. The peers' own expiry, if owner, shadow and most controllers were down from the end of the hold time until then. `serving` while the routers are away, if fewer than all sessions are shown and Perch has spoken to both reflectors
within a hold time. And one more announcement of a route whose withdrawal was itself excused, within 40 s of a router's return. A developer who had not written the change checked it against the captures.

**Test.** `tests/audit/test_excuses.py`: `test_they_also_go_if_no_leader_could_replace_both_hosts`, `test_a_sandbox_whose_routers_are_away_serves_only_while_it_speaks_to_both_reflectors` and
`test_a_route_that_went_with_its_router_is_announced_once_when_that_returns`. Each also has cases that must still be convicted.

**Cost.** Those three excuses. Why the two nodes sat the episode out was not traced.
