# Making `scripts/test` quicker and steadier

Topic: testing. Stages overlap, headers are precompiled and lint is cached. From cold the sanitized stage still takes half an hour, and not the 15 minutes that were wanted.

**Problem.** Five stages ran in series for 29 minutes, and tests that are judged by the clock shared their cores.

| change | gain by itself |
| --- | --- |
| Precompiled headers of other projects | A whole build went from 6,650 CPU seconds to about 4,000. We had guessed half, as parsing is 60% of a file's time, but templates are still instantiated in each. |
| clang-tidy 22, which skips system headers | 4.5 and 6.1 s for two files that took 10.4 and 11.8 s. Twelve of its new checks are off; no old one is. |
| A cache of its verdicts, by the contents of all that a file reads | An unchanged file is not checked again. |
| 24 workers for the system tests, the slowest tests first | They take 326 s. With 16, in file order and on a busier machine, 513 s. |
| Four cores for each timed test, and not eight; eleven cases now have [twins](simulating-cpu-time.md) | 244 s, from 596 s on a busier machine. They use 1.3 cores each. |
| Builds, lint and virtual-time tests at idle priority, beside the rest | The machine is never idle. Not measured by itself. |

**What bounds it.** A run of 5763cdf with empty caches, on 32 cores, with a few minutes of other tests beside it:

| ended at, s | |
| --- | --- |
| about 220 | the plain build |
| 550, 558 | system, unit |
| 795 | alone |
| 883 | lint |
| 1,074 | realtime, which waited for the sanitized build |
| 1,869 | sanitized; from 1,300 s on, a second run shared the machine |

All but the sanitized build and its tests fit 15 minutes. That build gets only what is left of a full machine, and ended at about 1,020 s. The simulator's shards then need 170 to 630 CPU seconds each,
and the 96 faults of `ToASwitchThatLosesHalfIsGivenUpInTheTimeOfFastBfdOnAverage` alone took 447 s. Dividing such tests would shorten the tail.
But the run used 570 CPU minutes, which is 18 minutes of 32 cores. So no better order can reach 15: the work itself must shrink.

**Not done.** Unity builds would share the templates, but the files' anonymous namespaces collide. Sanitizing less would drop a check.

**The thread sanitizer** instruments only the folders that start threads, so the other objects come from the cache. It found no race of ours. It cannot see the locks of Debian's gRPC, and gave hundreds of reports there.
Suppressing by library left hundreds still, in OpenSSL and in our own completion tags. So the tests that use gRPC, and death tests, run only under the other sanitizers.

**Idle priority is no isolation.** With a load average over 200, a node of `test_the_two_hosts_that_it_kills_cost_no_other_customer_a_session` waited for a core for 19 of 22 s, and a bystander's sessions
were reset. That was seen once, and not traced.

**Expected failures** name their symptom, so any other failure of a marked test counts. That lets one test both show a limit and bound its harm.
