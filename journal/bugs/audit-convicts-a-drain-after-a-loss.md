# The audit convicted a drain that would not use an I/O node whose links were still graded lossy

Bug C9. Fixed. Effect: tests.

**Found by** the audit.

**How it showed.** In `scripts/audit --minutes 60 --seed 86401`, a drain of one of three I/O nodes gave up 10 s after another had stopped losing 20% of its packets: "no other I/O node can be its standby".

**Cause.** That node was the only possible standby, and its links were logged as sound only 11 to 12 s after the loss. [No drain takes a customer to such a path](../../docs/paths.md). The next drain finished. The audit allowed less time than a path takes to be trusted again.

**Fix.** In a site of three I/O nodes, the drain of one may fail for up to 15 s after another has lost over 2%, if it gives that reason for every customer. A developer who had not written the change checked it against the logs.

**Test.** `tests/audit/test_excuses.py`: `test_a_drain_may_find_no_standby_while_the_only_one_is_still_graded_lossy`; and three doctored records that must still fail.

**Cost.** That excuse.
