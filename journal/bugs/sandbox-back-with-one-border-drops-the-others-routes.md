# A sandbox that returned from a cut dropped live routes, if it was back first with a border that had lost their site

Bug RW3. Fixed. Effect: routing.

**Found by** drawn faults in two joined sites, in virtual time: seed 2394, one of 1,600 fresh seeds.

**How it showed.** A had lost its peer in another site, and a sandbox was cut off from both borders for 9 to 15 s. It reached A first, and lacked that site's routes until it had reached B.

**Cause.** A had dropped those routes, since B had them. The sandbox dropped B's stale routes at A's End-of-RIB. It spared the RDs that A lacks only if it had heard all that A had said since it lost B.

**Fix.** Otherwise it now spares them until its session to A is 10 s old, by when it has tried B twice. Always to spare them would keep an RD that was withdrawn during the cut for up to 115 s.

**Test.** `tests/border/drawn_losses_test.cc` with that seed, and `tests/border/second_losses_test.cc`: `ASandboxThatIsBackFirstWithAKeepsForAWhileTheRoutesThatOnlyBHas`.

**Cost.** If B does not return, an RD that was wholly withdrawn during the cut stays for 10 s longer.
