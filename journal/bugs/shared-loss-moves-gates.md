# A customer's own lossy circuit moved its gate, and had other gates refused

Bug H8. Fixed. Effect: routing.

**Found by** a developer, with the project's own tests and scenarios.

**How it showed.** `tests/interop/test_bad_link.py`, whose routers lose 5% of their frames, failed now and then: on a busy machine in 15 runs of 40 at eff0256, and in 4 of 40 at 0238ea5.
A gate that had just been moved went back, or the move was refused because the target "loses packets".

**Cause.** Every node loses those routers' replies alike, but one notices first. It then probes in bursts, five times as often as the others, and so loses more. Three losses of its own against none of the
standby's were taken for a difference between the paths. The leader likewise needed only half a second in which another node had been lucky.

**Fix.** If only one customer's routers lose, only losses after the path has been graded lossy count, and five are needed, unless half of the latest twelve probes were lost, which BFD cannot wait out.
A standby that is asked probes in a burst, and vouches only for time in which it was clean. The leader then waits 5 s.
To ask as much of every path made BFD fall three times as often on a gate's own lossy uplink, so loss that the core or several customers share can still move a gate ([L8](busy-site-does-not-settle.md)).
That test then passed in 32 runs of 32. Chance can still do it, but far more rarely.

**Test.** `tests/sim/lossy_link_test.cc`: `ASwitchThatLosesAFewForEveryNodeIsHeldAgainstNone`, `ASwitchThatLosesSomeAtRandomForEveryNodeMovesNoGate`,
`ToASwitchThatLosesHalfIsGivenUpInTheTimeOfFastBfdOnAverage`; `tests/interop/test_bad_link.py`.

**Cost.** A lossy path to a switch with only one customer is left five lost probes later, unless it loses half: in the simulator after about 1.4 s and not 0.7 s at a loss of 10%. The leader waits 5 s for it and not 0.5 s.
Over losses of 5% to 80%, BFD at 3 x 100 ms fell before the path was left in 43 cases of 680 instead of 35, and at 3 x 300 ms in 1 instead of none ([H9](lossy-uplink-outruns-bfd.md)).
A standby probes five times as often while its gate's path is lossy.
