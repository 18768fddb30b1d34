# In a site that is very short of CPU, a switch that falters for both gates can move customers between them

Bug L14. Open. Effect: overload.

**Found by** the project's own tests.

**How it showed.** `slow-site.yaml` plays 37 nodes and the lab's switches on one core. One `scripts/test` at d45d193 had 82 failovers there, all with the cause that a gate "loses packets to a switch". Of 30 more runs, ten each at 12ed523, c02cad9 and 4a87a53, one had 118, at c02cad9. Nothing was repaired in the first; sessions and packets were not examined.

**Cause.** Not established, and perhaps a remainder of [L8](busy-site-does-not-settle.md). Both gates' paths go down again and again, at different moments. Probably the standby's probes all come back for just long enough to count as [evidence](../../src/io/README.md#whose-fault-it-is).

**Tried.** That evidence has been replaced by [a comparison in which a stall counts for nothing](../probes-on-a-budget.md). The bug showed in one run of 30, and so many have not been made since.

**Seen again** at c1bbafc8, on four busy cores. In `gate-silent`, gates that were overloaded failed over because they "lose packets to a switch". And in `scripts/interop`, a gate handed over for "a worse path to a switch than its standby", 0.6 s after a move.
That was 10 ms after gate, standby and shadow had all woken from one stall of 155 ms. We guessed a failover for silence that was given the wrong cause, but 64 ways of waking in the simulator did not show that.

**Test.** Expected to fail, now and then: `tests/scenarios/test_overload.py`: `test_a_site_that_is_only_short_of_cpu_fails_nothing_over`. It used to fail for any failover. It still fails for a repair, a failover with another cause or in the first 5 s, or as many failovers as customers. But the leader names this cause first whenever a path is lossy, as some is in every run, so a later failover of another kind can pass for this bug. That weakens its guard of [Z1](starved-gate-meets-its-hosts.md).

**Cost.** None.

**Until it is fixed.** Give each I/O node a core of its own.
