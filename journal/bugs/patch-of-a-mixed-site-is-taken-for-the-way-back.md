# A patch that changes no build is taken for the way back to 0.2.0, and resets sessions

Bug VC1, VC3. Fixed. Effect: drain.

**Found by** an independent test of [a fix for ZF1](way-back-with-large-borders.md), VC1 and VC3.

**How it showed.** Two hosts ran 0.2.0, and two upgraded ones had borders with 30,000 RDs. `perch patch --only host` restarted each on the build that it had.
Both borders were copied to 0.2.0, hosts stalled for up to 300 ms, and a customer's BGP session was reset.
A true way back of that size reset up to all eight routers, with BFD at 3 x 100 ms, and still stopped half way (VC3). Both sites ran on two cores.

**Cause.** The leader let large borders move to any host that a patch had left with 0.2.0. It never asked whether the patch had changed that host's build.

**Fix.** The fix for ZF1 is undone. Such a patch stops at the borders' hosts again, and says why.

**Test.** `Borders.ThatAreLargeStayOffEarlierHostsThatAPatchHasOnlyRestarted` and tests/interop/test_nightly_patch_of_a_mixed_site.py (of 0.2.1).
The second failed its first run since the fix, on an overloaded machine, with 3 failovers. A host had woken 180 ms late, having used no CPU.
No border went to 0.2.0, no step took over 5 ms of CPU, and no session was reset.
That is [the limit for a node that gets no CPU](lone-starved-node-is-replaced.md): with no patch and one build, stopping a host of that site for 180 ms gave 2 failovers and no other harm.
Three later runs passed. The test needs four cores that do not stall.

**Cost.** ZF1 is open again: on the way back, the controllers must go first.
