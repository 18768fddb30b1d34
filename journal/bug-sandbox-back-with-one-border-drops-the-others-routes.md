# A sandbox that returns from a cut drops live routes, if it is back first with a border that has lost their site

Bug RW3. Open. Effect: routing.

**Found by** drawn faults in two joined sites, in virtual time: seed 2394, one of 1,600 fresh seeds.

**How it shows.** A has lost its peer in another site, and a sandbox is cut off from both borders for 9 to 15 s. If the sandbox reaches A first, it lacks that site's routes until it has reached B, normally within 5 s.

**Cause.** A has dropped those routes, since B has them. The sandbox drops B's stale routes at A's End-of-RIB. It spares the RDs that A lacks only if it has heard all that A has said since it lost B.

**Tried.** Nothing was built. Always to spare them would keep an RD that was withdrawn during the cut for up to 115 s. A could say that it has lost a peer before its End-of-RIB, and the sandbox could spare them only then.

**Until it is fixed.** Nothing can be done.

**Test.** Expected to fail: `tests/border/second_losses_test.cc`: `ASandboxThatIsBackFirstWithTheBorderThatLostItsPeerKeepsTheOthersRoutes`.
