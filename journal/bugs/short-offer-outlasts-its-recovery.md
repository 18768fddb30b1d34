# After an earlier crash, a partition of over 30 s from every reflector withdrew live VPN routes for seconds as it healed

Bug R43. Fixed. Effect: routing.

**Found by** a tester.

**How it showed.** Eight customers shared a VPN. All hosts were restarted, or one was killed during a short partition, and the site became healthy. Later the only reflector was cut off for 45 s. As that healed, 7 to 16 of the 56 routes at their routers
were withdrawn for 2 to 4 s, with BIRD and with FRR. Without the earlier fault none was.

**Cause.** A session that began with [the short offer](../second-loss.md) keeps it, so the reflector drops that sandbox's routes 30 s into the cut. Other sandboxes kept them as stale until the reflector's first End-of-RIB. That lacks them, if their sandbox has not yet reconnected.

**Fix.** An OPEN cannot be amended, and to renew the offer takes a reset, so the receiver waits instead. After an outage of 15 s or more, the shortest restart time that a sandbox offers, a reflector's End-of-RIB sweeps no stale route until the session is 10 s old.
That is twice the longest pause between a sandbox's connection attempts. The limit of 115 s from the reflector's last word still holds, and a second reflector that is in step still ends the wait at once.
A first version kept the wait with that reflector's own stale routes, and failed the test: the reflector that is back first need not be the one whose routes were kept.

**Test.** `tests/bgp/restart_test.cc`: `Helper.KeepsTheRoutesOfASandboxThatIsLaterBackFromAPartition` and `Helper.DropsWhatNoSandboxBringsBackAfterAPartitionWithinThePromise`.
The case above was also run once for each build, with BIRD routers. Behind a BIRD reflector, 28 routes were withdrawn before the fix and none after. Behind FRR, neither build withdrew any in that run.

**Cost.** A route that was really withdrawn during such an outage stays up to 10 s longer. If the other sandbox's offer runs out after we have reconnected and before it has, the reflector withdraws its routes explicitly, and we obey.
