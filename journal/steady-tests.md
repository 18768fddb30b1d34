# Finding the tests that fail by chance

Topic: testing. Tests that run by the clock were played on crowded cores, and their races mended. Their files are now in memory, and their sites get fair shares of the cores.

**Problem.** `scripts/test` twice passed, and then failed in CI. The goal is 49 passes in 50. **That is not shown:** it would take a day of whole runs.
We played most tests once, on 1.7 to 4 times fewer cores than CI gives them, so that races would show sooner.

| played | passed | failed | |
| --- | --- | --- | --- |
| `PowerHook.*` under the thread sanitizer, with stops of up to 40 ms | 37 | 2 | the logger, below |
| the same, with the fix | 34 | 0 | |
| all of that program, with stops | 11 | 1 | sending 128 MB took 52 s on a shared core |
| `runtime_test`, plain and under that sanitizer, with stops | 5 | 7 | all in `SaysNothingForAThreadThatIsBlocked`; our reading is that SIGCONT makes its thread runnable. One more run got a SIGHUP. |
| the lanes of `fib_test`; `offload_test` with stops | 95; 7 | 0 | |
| `system`, 14 workers on 7 cores, cut short | 203 | 24 | two by a race; the others lost leaders or were overloaded, with stalls of up to 7 s |
| `system`, 10 workers on 8 cores | 967 | 47 | 38 by starved labs, 5 by a program that was not built, 2 by an election, 2 by races |
| the tests that were then changed, on 4 cores | 40 | 2 | a lone controller stepped down |
| `alone`: the scenarios, two on 4 cores | 40 | 3 | starved |
| `alone`: a few others, on cores shared with three more tests | 13 | 4 | |
| the audit's doctored record | 2 | 1 | the guest, below |

## What was found

**A race that the thread sanitizer imagined.** spdlog makes its default logger on first use, behind a guard that is compiled into Debian's library,
where the sanitizer cannot see it. In `daemon_test` the first use came, by chance, from an event loop that logged a stall. Another thread's next line was then reported as a race with it.
`tests/main.cc` now makes the logger before any thread, as the programs do. No other report came.

**Simulations with borders were random** ([G570](bugs/simulation-with-borders-does-not-repeat.md)).

**The disk.** Beside builds, a probe's `fdatasync` took up to 687 ms while its sleeps were 5 ms late at most. In 31 minutes it took over 200 ms at least seven times. etcd holds an
election after 500 ms, and one test writes 5 GB. So as root `scripts/test` keeps temporary files on a tmpfs, as the tests of interop and the audit did for etcd already.
The cost: no test in it now meets a slow disk by accident. No single failure was proved to be the disk's.

**Unequal shares.** With `sched_autogroup_enabled`, Linux shares the cores among sessions. Each process of the tests of interop has one, while all labs and controllers' sites shared that of pytest.
In the run with 10 workers a lab's node waited for a core for 57 of 61 s, and no test of interop failed for want of CPU. Now they have sessions too. The gain was not measured by itself.

**Races of tests.**
- A sandbox that the reflector does not know has a connection until it is turned away. A look at that moment was taken for a reset.
- A held connection is closed as idle after 2 s, and sending on it then raised an error. Such a run now passes, though it has tried nothing.
- `eventually` gave up at a key that was still missing, as in the status during an election.
- Found by reading: a flood began before BFD was up, and two tests asserted what comes only with a later report.
- Eight doctorings need a life of the audit's guest that no fault has touched. The run has one candidate, and two faults strike during it. If they spoil it, a calm record is now made for those eight.
  The record of the test of clocks would not do: one doctoring needs a second life.

## What is left

These failed only when starved, and are unchanged.
- `test_two_labs_are_up_side_by_side_and_go_down_apart` counted one move of three. The lab asks for the count every 20 ms, and not once more as it ends.
- `operator.yaml` drains a node 0.5 s after a move to it began, which takes 0.06 s as a rule.
- The operator's record of `test_machines.py` may have 200 kB. It has 70 to 84, and had 238.
- `nearly-full.yaml` and both floods through an ACL had four resets each. They were not traced.

**The stages still overlap.** Nothing showed that work at idle priority causes the stalls. The stall before the sanitizer's report may be the fork of that test's own command.

## What bounds the time

4b351960 has all of this but the guest's calm record, and passed whole: 6,505 tests in 39 minutes, on a machine that other work shared. Much of it had to be compiled.
The builds ended at 1,038 s, the sanitized one last, and its tests then took 1,312 s. `system` and `alone` ended at 1,534 and 1,885 s. So the CPU time of the sanitized build and tests bounds a cold run.

With warm builds c0158eb2 took 19 minutes: 14 for `system` and then `alone`, and all 19 for the sanitized tests. Shorter stacks for allocations
(`malloc_context_size=4`) gained nothing: a simulated test took 20.7 and 21.0 CPU seconds, against 20.6 and 21.6.
