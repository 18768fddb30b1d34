# The stages of the tests run side by side

Topic: testing. Tests on real processes run in two lanes of cores, and all that needs no clock gets the time that is left. Those lanes take 32 minutes on eight cores, where the goal was 30.

**Problem.** A warm run took 53 to 63 minutes, on a slower machine than this one. Tests that are judged by the clock had four cores each, after all the others, and most of them used under one.

## What was changed

| change | why |
| --- | --- |
| Each stage prints its CPU time, from a control group | Tests kill whole trees of processes, whose time no parent collects. |
| `alone` has two cores, beside `system`; only `heavy` cases get three | 56 of them passed on crowded cores, at 0.5 of a core each. |
| The simulator's seeds and the Spin models left `system` | They need no clock, and held up its workers. |
| A weakened model is compiled with `-O0`, and every verifier is cached | One took 10.8 s to compile and none to run; now 1 s. |
| Real processes start when their programs are built | They had waited for every test to be compiled. |

The gain of each by itself was not measured.

## The run

dd72ddce, on eight cores of an AMD EPYC (Zen 5). The programs were built; the sanitized builds and most of lint were cold. It took 41 minutes, and 7,088 tests passed. One failed, as it [no longer showed its bug](bugs/stalled-owner-loses-its-packets.md).

| stage | cores | ended at, s | CPU, s |
| --- | --- | --- | --- |
| system, 12 at a time | 6 | 1,097 | 5,277 |
| heavy, 2 at a time | the same 6 | 1,798 | 1,645 |
| realtime and threads | the same 6 | 1,916 | 288 |
| alone | 2 | 1,634 | 1,121 |
| models | what is left | 1,272 | 1,515 |
| unit | | 1,348 | 1,013 |
| protocols, with its build | | 2,417 | 2,721 |
| lint, of about three quarters of the files | | 2,458 | 4,527 |

**No wholly warm or wholly cold run was timed.** A warm one should end with the first lane, at 32 minutes. A cold one needs about 460 CPU minutes, so a little over an hour: 180 to run the tests, 60 for the programs, 45 for `protocols`, and an estimated 110 for lint and 65 for the other builds.

**What bounds it.** `system` keeps its six cores 80% busy, as a site at rest takes 0.3 to 0.4 of a core: its nodes wake for heartbeats, and so does etcd. More workers would only starve the sites. A cheaper site at rest would shorten every stage.

## What failed

- **14 workers, beside other work,** overloaded the machine at once, as the tests with the largest sites all came first. Now only the longest of those does.
- **Seven workers, beside builds and other sites** at a load of 40 to 70, served as the run beside a CPU hog. Of about 1,800 tests four failed: two by [a starting I/O node](bugs/starting-io-node-holds-a-core.md), one by [a scripted router](bugs/scripted-router-is-silent-in-a-long-table.md), and one with 27 I/O nodes on two cores, which is now `heavy`. The `heavy` cases were not played so.
- **Earlier, at a load of 80 to 200,** `test_fleet.py` found its sites never healthy, and two cases of the quarantine reset a bystander. A lab's nodes have one share of the cores together. They now run alone; their logs were not read.

## The four tests that had failed by chance

| test | cause |
| --- | --- |
| the patch behind an ASBR | [The emulator stalled.](bugs/emulated-asbr-stalls.md) |
| a host with little room | [Huge pages,](bugs/huge-pages-take-a-hosts-margin.md) and mapped code |
| the leader's pulse | [It counted etcd's commits.](bugs/pulse-test-counts-commits.md) |
| a clock that is set back | [The audit read past a capture's end,](bugs/audit-reads-past-a-captures-end.md) which was mended before 0.3.0. The other guess was that no drain ends in so short a run, but on crowded cores two of six did. |

## Marks

A pytest mark now fails its test if the bug does not show, unless it says `sometimes`. The checks that had been made lighter are back, as expected failures where they fail: SX9b, KN16b, KN29b, XD6d, EX1b, OV9, OV10 and WN1.
Four bugs of the step from 0.2.0 were called fixed, and are now called obsolete. An independent reading found no test looser, and three marked ones that could pass by chance, which were mended. It did not see the later changes to the tables' size and the scripted router.
The marks of `long` tests that were written before this were not played under the new rule.
