# Behind borders, the lab takes a slow sandbox for a second owner

Bug G352. Open. Effect: tests.

**Found by** playing `partition` and `controllers` with `--backbone borders` on a saturated machine.

**How it showed.** A few packets left "by a route that had been withdrawn", or missed one that had come back. Those runs' reports were not kept.
`tests/scenarios/files/slow-sandbox.yaml` gives the same verdicts in virtual time: in 6 seeds of 6 with borders, and in none with direct peering.

**Cause.** It is [L7](bug-slow-hosts.md) again, one session further on. A change that no peer is to hear of is due 2 s after the lab last saw it
unread, by the window of the reflector's session. Behind borders that window is the border's, which reads at once. The change then waits in the
sandbox's buffer, where the lab does not look.

**Tried.** The lab's gateways see each segment between border and sandbox, so L7's rule can be applied there too. A trial placed each change just
behind what the border had sent when it had both the change and room in the sandbox's window. Only a sandbox that had yet to read those bytes gained time.
All six seeds then passed. A border that was made to drop the reflectors' withdrawals was convicted of the same 40 packets with the trial as without it.
It is not in the lab yet: it changes a checker, and has had no review.

A longer fixed allowance behind borders would also excuse a border that sits on a withdrawal, so it was not tried.

**Test.** Expected to fail with borders: `tests/sim/test_simulate.py`: `test_changes_that_a_slow_sandbox_has_yet_to_read_are_not_held_against_it`.

**Until it is fixed.** With `--backbone borders`, give the lab's hosts cores of their own.
