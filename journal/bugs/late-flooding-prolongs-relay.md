# A switch that began to flood just after a move kept the old gate relaying for ever

Bug U13. Fixed. Effect: drain.

**Found by** a developer or a reviewer; which was not recorded.

**How it showed.** In the simulator every packet came twice, and the drain stayed blocked. The fix of [Q10](switch-misses-new-gate.md)
caused this; the relay used to end after 10 s.

**Cause.** Only a node that has no part in the customer's frames notices flooding, so both gates took the switch for one that had not
learned.

**Fix.** A port whose frames reach the new gate both directly and relayed, three reminders in a row, floods. The new gate then drops the
copies and tells the old one.

**Test.** `tests/sim/flooded_relay_test.cc`: `LateFlooding.DoesNotKeepTheOldGateRelayingForEver`.

**Cost.** None known. Packets come twice for the 0.6 to 0.8 s that this takes to notice, which is [T13](flooding-begins-after-move.md).
