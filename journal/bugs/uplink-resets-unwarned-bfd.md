# A lost uplink reset BFD timers of which `perch apply` does not warn

Bug M19. Fixed. Effect: outage.

**Found by** a review from outside, at d166386.

**How it showed.** At 3 x 75 ms, the fastest that draws no warning, a lost uplink reset sessions in the simulator. On separate machines one
has taken 214 ms, and the 3 x 100 ms that the warning recommends allow 200.

**Cause.** A gate waited until its path was `down`, 170 to 225 ms, so that the standby could not still believe in a switch that had died.

**Fix.** The gate asks after 60 to 110 ms. The standby takes over only if its own path has carried a reply within the last 55 ms, which a
dead switch cannot have sent. A gate that is behind with its own socket does not ask early.

**Test.** `tests/sim/lost_uplink_test.cc`: `LostUplink.ResetsNoBfdSession`; `tests/io/reachability_test.cc`:
`NoNodeReachesASwitchThatDiesOrReturnsWhileAnotherHasLostIt`; the simulator's `uplink`, now with BFD at 3 x 100 ms.

**Cost.** An uplink that lapses for a tenth of a second now costs a handover.
