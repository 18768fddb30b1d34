# A run fails for too little load after the lab stood still for half a second

Bug RU1. Fixed. Effect: tests.

**Found by** `test_two_sites_behind_borders_are_patched` and `test_a_site_is_patched_a_rack_at_a_time`, which [failed together](../admitted-failures.md) in a slow spell of the machine.

**How it showed.** The lab offered 2 to 3% too few packets, and the verdict allows 2%.

**Cause.** The lab's pacer dropped every packet that was over 0.2 s overdue, and all that were overdue when the load ended. So one stop of 0.6 s cost a run of 15 s 2.7% of its load, though that is only 800 packets.
The machine is virtual, and its cores are taken away at times: `/proc/stat` showed 37 s stolen from each of four cores in 25 minutes. That the failed runs had such a stop is inferred, as their reports were not kept.

| imitation | before | after |
| --- | --- | --- |
| `patch-by-rack` on two cores, each shared with a busy loop | 2,000 of 2,000 a second; 48 ms late at worst | |
| `patch` behind borders, the lab stopped once for 0.63 s | **961** of 1,000 | 996, as with no stop |
| `patch-by-rack`, stopped once for 0.60 to 0.68 s | 1,963 and **1,953** of 2,000 | 2,000 |

So our first guess, a lab that is short of CPU, was wrong: it takes a whole stop.

**Fix.** The bound is there to keep the lab from overloading a gate with one burst, which is a matter of packets and not of seconds. The pacer now owes 4,096 packets or 0.2 s, whichever is more, and sends up to 4,096 that are overdue when the load ends.
Above 20,000 packets a second for each shard, only the end differs. The verdict is unchanged, and counts only packets that were sent.

**Left.** A lab that stands still for longer than its routers' BFD allows still fails the run, and rightly: they were silent. The stop of 0.68 s did that to one session.

**Test.** `tests/lab/peers_test.cc`: `Peers.MakeUpALightLoadAfterTheyStoodStill` and `Peers.MakeUpALightLoadThatEndsWhileTheyStandStill`.

**Cost.** A light run no longer fails for a stop in which it offered nothing: up to 2 s at 2,000 packets a second. What a move would have lost in that stop goes unseen. Only `lab.worst_lateness_ms` shows it.
