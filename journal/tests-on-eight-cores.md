# The tests on eight cores

Topic: testing. Files of tests are compiled in batches, and the whole sanitized run is a stage that must be named. `scripts/test` then takes about an hour on eight cores with warm caches, and nearly two without.

**Problem.** The checks for a merge now get eight cores and 90 minutes. On 32 cores they took 26 minutes with warm caches, and the sanitized stage filled all that time.

## Compiling

| one file of the simulator's tests, with no precompiled header, on busy cores | CPU seconds |
| --- | --- |
| only its headers | 18 |
| the whole file | 28 |
| six files as one | 39 |

Lower optimisation gained little: four files took 87 s at `-O2`, 77 at `-O1` and 77 at `-O0`. An attempt to precompile the fixture's header failed on a pragma, and was not repeated.

CMake's unity builds need anonymous namespaces that do not collide. So an awk script joins the files, and gives each a namespace inside its anonymous one. Three of 418 files needed a change.
All that the tests add to the programs then built in 11 minutes; unbatched that was not timed here. The price is that an edit compiles a dozen files, which takes one to three minutes.

## Running

The first run, on a virtual machine of which up to a quarter was stolen, and beside other builds:

| stage | minutes | |
| --- | --- | --- |
| system | 34 | 8 at a time, where 32 cores had 24. They fill the machine. |
| realtime, threads | 3 to 13 | Side by side. `largest_border` [failed](bugs/shortcuts-grow-in-one-step.md), after its six plays. |
| alone | 26 | 2 at a time, on four cores each as before |
| unit | 26 | These three get what is left over, one after the other. |
| protocols | 21 | 5 of them with its build cached |
| lint | over 30 | With its verdicts cached, it checks only what has changed. |

With nothing beside it, the second run's system stage took 28 minutes and its realtime stage 2. No test's limit, load or seed was changed. The plain build takes about 25 minutes from cold, so **a run with empty caches does not fit 90 minutes;** we put it at 110, and have not timed one.

**What left the usual run.** The sanitized tests of the border, sandbox, nodes, controller, daemon and simulator. On 32 cores they take 10 minutes to build and 9 to run.
Those of the code that reads routers' messages and users' config stay, as `protocols`.

**Question for a machine of 32 cores.** Do the whole sanitized run, fresh seeds and the borders' long tests pass after the fixes of CV1 and IR1?

| | first fixes | last code |
| --- | --- | --- |
| all that is sanitized | one case failed, which [mended the fix](bugs/withdrawn-routes-as-a-border-returns.md) | passed |
| `DrawnLosses` with 3,000 seeds | | passed |
| fresh seeds of the simulator | 5,999 of 6,000 | 11,999 of 12,000. [Neither failure is traced.](admitted-failures.md#seen-before-03) |
| long tests of borders | 76 passed, 6 failed. Four needed 0.2.1, which was not built. | 72 passed, 2 failed. Those four were left out. |

The two are `test_border_ignores_bfd_in_a_restart.py`, whose gateways got no packet even before the fault. That machine has `arp_ignore` set, and their next hops are on no interface, which is our guess at the cause. Both pass on eight cores without it.

`full-site` passed three fresh seeds with the first fixes and the sharded shortcuts, alternately with three of 917c04bd, on 32 quiet cores. None lost a packet or a session.
It started in 55 to 62 s, against 60 to 66, and hosts and gates took as much CPU as before. The drains' times were not kept.

## A host's memory

`feeds-on-a-full-host` allows a host 120 MB, and failed by chance with 121. It took 104 to 106 when it was written, and 117 on the same machine now: the heap has grown by 5 MB, and the mapped code by 8.

| tried, two runs each | MB |
| --- | --- |
| as it was, three runs | 118.8 to 120.5 |
| freed pages given back at once | 115.7, 117.8 |
| a smaller thread cache | 116.8, 117.0 |
| the linker drops and folds functions | 118.7, 118.8 |

The first two would cost speed. But a host had 11.5 of `perchd`'s 12.4 MB of code mapped, though it runs far less. mold leaves each file's static initialisers among its code, and the kernel maps 64 kB around each.
With those together it maps 7.8 MB, and sixteen runs took 115.3 to 117.5 MB. The limit is unchanged.
