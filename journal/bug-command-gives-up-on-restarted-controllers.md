# On busy machines, a command gives up before controllers that have all restarted have a leader

Bug G613. Open. Effect: overload.

**Found by** `scripts/audit --minutes 30 --seed 90417`, on a machine with other work. [Earlier runs](audit-runs.md) had such failures too.

**How it showed.** `drain_failed` four times, each after all three controllers had been started again. `perch drain` ended after 5 to 6 s with "no controller could answer, and nothing was changed".

**Cause.** `perch` allows an election 5 s. In these three episodes a controller led 9.4, 11.6 and 12.5 s after the first had started.
It took 5 to 6 s until two etcd members voted, and as long again until there was a leader. In two of them, calls to etcd timed out meanwhile. The second half was not traced further.

**What was tried.** No fix. A longer wait would also delay every refusal by a site that has lost its majority: three of the four drains were told "cannot reach a majority", as they would be there.

**Until it is fixed.** Repeat the command once `perch status` shows a leader.

**Test.** `tests/cli/test_answers.py`: `test_outlasts_the_election_after_all_controllers_have_restarted`, with a scripted controller.
