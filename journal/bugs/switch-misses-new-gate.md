# A gate's move blackholed a circuit whose switch had missed the announcements

Bug Q10. Fixed. Effect: drain.

**Found by** a review from outside, at d166386.

**How it showed.** A switch that heard nothing for 3 s around the move went on sending to the old gate, which relayed for 10 s and then
dropped. The drain called that node safe.

**Cause.** The sandbox announced itself six times in 2 s, and never again.

**Fix.** While frames from a switch are still relayed, and when a switch that was silent during the move answers again, the new gate asks
the sandbox for its own address as if from behind that switch. The answer teaches the switch. The old gate relays for as long as a switch
that does not flood sends to it, and after 10 s its drain is `blocked` with the switch's name.

**Test.** `tests/interop/test_brief_promises.py`: `test_a_switch_that_missed_the_announcements_of_a_new_gate_is_told_again`;
`tests/sim/deaf_switch_test.cc`: `DeafSwitch.KeepsTheOldGateRelayingAndItsDrainUnfinished`.

**Cost.** Five more frames a second on a circuit whose switch has not learned. Reports have a new field.
