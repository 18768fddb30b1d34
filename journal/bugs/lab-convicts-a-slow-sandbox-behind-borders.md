# Behind borders, the lab took a slow sandbox for a second owner

Bug G352. Fixed. Effect: tests.

**Found by** playing `partition` and `controllers` with `--backbone borders` on a saturated machine.

**How it showed.** A few packets left "by a route that had been withdrawn", or missed one that had come back. Those runs' reports were not kept.
`tests/scenarios/files/slow-sandbox.yaml` gave the same verdicts in virtual time: in 6 seeds of 6 with borders, and in none with direct peering.

**Cause.** It is [L7](slow-hosts.md) again, one session further on. A change that no peer is to hear of is due 2 s after the lab last saw it
unread, by the window of the reflector's session. Behind borders that window is the border's, which reads at once. The change then waits in the
sandbox's buffer, where the lab does not look.

**Fix.** The lab's gateways see each segment between border and sandbox, so L7's rule is applied there too (`lab/speakers/relayed_changes.h`). Each change is placed just
behind what the border had sent when it had both the change and room in the sandbox's window. Only a sandbox that has yet to read those bytes gains time.
A longer fixed allowance would also have excused a border that sits on a withdrawal.

A review by somebody other than its author found two ways in which the first version excused too much. It also counted the segments of a sandbox's earlier connection, after which
every change could look undelivered for ever. And it kept changes after the reflector's session had ended. Both are mended.

**Test.** `tests/sim/test_simulate.py`: `test_changes_that_a_slow_sandbox_has_yet_to_read_are_not_held_against_it`. `tests/lab/relayed_changes_test.cc` shows that a border which keeps a change
to itself, and a sandbox that has stopped reading, are still convicted.

**Cost.** None known.
