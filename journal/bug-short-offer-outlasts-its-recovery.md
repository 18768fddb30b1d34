# After an earlier crash, a partition of over 30 s from every reflector withdraws live VPN routes for seconds as it heals

Bug R43. Open. Effect: routing.

**Found by** a tester.

**How it showed.** Eight customers shared a VPN. All hosts were restarted, or one was killed during a short partition, and the site became healthy. Later the only reflector was cut off for 45 s. As that healed, 7 to 16 of the 56 routes at their routers
were withdrawn for 2 to 4 s, with BIRD and with FRR. Without the earlier fault none was.

**Cause.** A session that began with [the short offer](second-loss.md) keeps it, so the reflector drops that sandbox's routes 30 s into the cut. Other sandboxes keep them as stale, until the reflector's first End-of-RIB. That lacks them, if their sandbox has not yet reconnected.

**Tried.** Nothing was built. An OPEN cannot be amended, and to renew the offer takes a reset. Sandboxes could keep what is stale for some 10 s past the End-of-RIB of a reflector that has not restarted, but would then keep dead routes longer too.

**Test.** Expected to fail: `tests/bgp/restart_test.cc`: `Helper.KeepsTheRoutesOfASandboxThatIsLaterBackFromAPartition`.

**Cost.** None.

**Until it is fixed.** Have two reflectors that no one fault cuts off together.
