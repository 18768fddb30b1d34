# On busy machines, a command gives up before controllers that have all restarted have a leader

Bug G613. Fixed. Effect: overload.

**Found by** `scripts/audit --minutes 30 --seed 90417`, on a machine with other work. [Earlier runs](../audit-runs.md) had such failures too.

**How it showed.** `drain_failed` four times, each after all three controllers had been started again. `perch drain` ended after 5 to 6 s with "no controller could answer, and nothing was changed".

**Cause.** `perch` allowed an election 5 s. In these three episodes a controller led 9.4, 11.6 and 12.5 s after the first had started.
It took 5 to 6 s until two etcd members voted, and as long again until there was a leader. In two of them, calls to etcd timed out meanwhile. The second half was not traced further.

**Fix.** A change waits 15 s while a majority of the site's controllers answer it with a refusal, as they can then elect a leader. A longer wait for all would have delayed every refusal by a minority, which still comes after 5 s. Reads wait 5 s too.

**Test.** `tests/cli/test_answers.py`: `test_outlasts_the_election_after_all_controllers_have_restarted` and `test_does_not_wait_so_long_for_a_minority`, with scripted controllers. The audit's half hour was not run again.

**Cost.** If a majority runs but cannot elect, a change is refused 10 s later.
