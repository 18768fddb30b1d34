# A customer that hangs hosts which are very short of CPU could end more than two

Bug Z63. Fixed. Effect: outage.

**Found by** the project's own tests.

**How it showed.** Three sites of ten nodes each shared three cores with three busy loops. The planted hang of `tests/cli/test_quarantine.py` ended three or four hosts, and not two, in 11 of 24 runs, and on a busier day in 7 of 9.

**Cause.** A hang is blamed after 0.5 to 0.75 s of CPU time, so that a pause or a busy machine blames nobody. On such hosts that took 10 to 20 s. The leader gave up on a silent host after about 4.5 s. It then gave the customer, with fewer than two strikes, to another shared host.

**Fix.** A gate tells the leader while the deputy of any of the customer's hosts names it. The leader then restarts that customer on no other host, unless it is already in quarantine. This blames nobody and leaves the rules of ownership alone. It ends with the host's last words, 1.5 s after the deputy's last notice, or after 30 s.

That alone left 4 of 9 runs wrong, because a deputy named nobody before a round had had 250 ms of CPU. Now it also does so once a round has lasted 3.5 s, when busy notices have ceased to excuse it, and has had 50 ms. Under the same load, none of 23 runs then ended a third host.

**Test.** `tests/sim/crashed_hosts_test.cc`: `ThatAreSlowToFindAHangCostNoThirdHost`, `ThatFallSilentInAHangAreNotWaitedFor`. The first had been a plain pause, which nobody can tell from two dead hosts; now its deputies speak, and it lasts twice as long. `tests/io/crash_watch_test.cc`: `IsNewsForTheLeaderUntilItsLastWordsOrItsSilence`, `IsNotNewsForEver`. The deputy's new rule needs a starved thread, and only the runs above have tested it.

**Cost.** A new field in a gate's report, which older builds ignore. A customer that has no other host waits for one that is alive and in a single call for it, even beyond its hold times. With less than about a fortieth of a core, a hang outlasts the 30 s and can still reach a third host.
