# The event of a move often lacked its pause

Bug D11. Fixed. Effect: status.

**Found by** a developer, with the project's own tests and scenarios.

**How it showed.** `test_events_give_the_cause_and_duration_of_moves_and_failovers` failed about one time in six on one busy core: the
`moved` event never got its `pause_s`.

**Cause.** If the new owner's report overtakes the gate's, the pause is added when the gate's comes, but only if the gate's last report had
shown it open. A gate can also report in the instant between leaving one term and starting the next.

**Fix.** The pause is added whatever the last report showed.

**Test.** `tests/sim/move_events_test.cc`, `GiveThePauseOfEveryHandover`.

**Cost.** None known.
