# On many machines the lab reported config as lost that had taken effect

Bug G592. Fixed. Effect: tests.

**Found by** [the fleet's run](../the-fleet.md): 15 lost changes and 20 wrong routes in five sites. The changes were all made within two seconds, as the cut began.

**Cause.** The operator tells a customer's peers of a change before it makes it. It waited 3 s at most, and not at all for a machine that had not asked for news in that time.
Just then the operator's machine made no change for 3 s; why is not known. So Perch announced the new version's marker to peers that did not expect it. They counted an unexplained update,
and never accepted that marker afterwards. The report shows the right marker arriving for each of the five customers whose announcements it lists. The controllers' stored config was whole at the end.

**Fix.** A change waits for the peers' machine for up to 30 s, whenever that last asked. No check was changed.

**Test.** `AChangeOfConfigWaitsForPeersThatHaveNotAskedOfLate` in `tests/lab/bulletin_test.cc`.
