# In standard VXLAN a full site cannot start without resetting thousands of sessions

Bug QF1. Open. Effect: overload.

**Found by** an independent tester.

**How it shows.** `full-site-plain` converged after 247 s, with 4,977 resets, and with two cores for each gate after 164 s, with 3,390. `standard-gates-lose-time` took 87 s, with 7,646; in bundles that population takes 15 s, with none.
Nearly all are hold timers, in both directions. A third of the site shows it only at times. The lab called the machine too busy in the large runs.

**Trigger.** A cold start with `framing: plain`, which every real switch sends. No fault, and no traffic yet.

**Cause.** Not traced. In the first run all six gates logged `overloaded` within 4 s. With two cores their threads were under half busy, so credit, retransmissions and the lab's own shards are suspects besides CPU time.

**Until it is fixed.** Bring a large site's customers in a few hundred at a time, and give each I/O node more than one core. Neither is known to avoid all resets.

**Test.** `tests/scenarios/test_failing_scenarios.py`, with `-k 'standard-start or standard-gates'`. It needs the whole machine, and has not been played: its symptom is from the tester's report of 2e35e728 on 32 cores.
