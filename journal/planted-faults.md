# Planted faults

Topic: testing. Faults are kept as patches, and each must be caught for the reason that it names.

## The problem

At ab2c139, nine faults were planted in the product by hand. The lab's verdict, with no `expect`, caught four. It passed
5% steady loss, a reset at every failover, an acknowledgement before the commit, and lost journal inputs. The simulator
passed a gate that dropped one in five held frames. Our only standing test of a checker removed the rules of ownership,
which are what the simulator had been written for.

## The choice

| option | |
| --- | --- |
| A switch in the product for each fault | One build would do, but a carrier would run a router that can be told to lose packets. |
| Replacing strings, from a table in a script | We had this. It served the simulator only, took any failure for a catch, and nothing said when a string had gone. |
| Random mutation of operators | Not tried. Each mutant costs a link and a run of a whole site, and most would be for unit tests to catch. |
| **Patch files** | Each reads as a bug report, and `patch --dry-run` lets CI say that it still applies. |

A failure alone is weak evidence, as a patch can crash the program or the checker can be failing anyway. So each patch
names its reason, and the same run must pass without it.

For the simulator, a fixed seed for each patch would be fastest. But any change to the product's timing gives a seed
another story. So the script runs seeds until one fails for the reason, and replays just that one without the patch.

## What it showed

The script agreed with the trial by hand. Under the lab's verdict of 29a8d25 it reported `ack-before-commit`,
`journal-inputs-lost` and `steady-loss` as missed, and under that of aac512e as caught, with `reset-at-every-failover`.
The ordeal `moves` catches `held-frames-dropped` with its first seed. The hardest to catch is `gone-host-wrote-nothing`,
which took 962 seeds of `chaos`.

Patches do not last. Four of 17 stopped applying when the gate was rewritten.

## The rules of the standby gate

We planted weakenings 4 and 6 to 13 of the Spin model in the code, and a fault that a review had found: a lost mark ended
the fencing of older terms. `chaos` caught one of the ten. So we added two ordeals, `late_frames` and `split_restart`.

| fault | caught by | not caught by |
| --- | --- | --- |
| 4, `expiry-not-awaited` | `late_frames`, 3 seeds of 400 | `chaos` |
| 6, `gate-alone-vetoes` | `chaos`, 1 of 600 | `split_restart` |
| 7, 8 and 9: a host's veto alone, a veto taken for consent, a gone host taken to consent | | `chaos`, `split_restart`, `firewall` |
| 10 and 13: the expiry skipped for an owner by name, or after a gate that is gone | | `chaos`, `late_frames` |
| 11, `promotion-before-expiry` | `late_frames`, 19 of 400 | `chaos` |
| 12, `expiry-not-passed-on` | `late_frames`, 1 of 400 | `chaos` |
| the lost mark | `tests/sim/split_move_test.cc` | `chaos`, `split_restart` |

A miss means only 400 to 600 seeds of that ordeal. Those five have no patch, and the simulator is not known to guard them.
`split_restart` has caught nothing yet.

The lost mark needs one term that changes both the gate and the owner. A gate's move needs no copy and is nearly always
committed first, so the test has to hold both moves up. It also showed that the mark stays unknown after the split has healed:
the old gate then hands over cleanly, and the sessions restart all the same.

## With borders as the simulator's default

`restart-time-too-long` was not caught in 8,000 seeds with borders, nor `second-loss-restarts-the-clock` in 1,000. Presumably a border's own deadline ends the stale routes, whatever the sandbox offers.
Both patches now name direct peering, for which they were written. It catches them at seeds 6 and 21.
