# A sole survivor never found a controller whose recorded address had passed to another

Bug A66. Fixed. Effect: recovery.

**Found by** a tester.

**How it showed.** Of five controllers, one had moved, and then four were lost. Another one's successor got the address that the first had moved to. A majority ran with their new files, but the survivor said "3 controllers must answer, and 2 do". Nothing was lost.

**Cause.** By [A59's fix](bug-survivor-counts-a-replaced-machine.md), a recorded address is a former one only if it has no good certificate. Any controller's counted.

**Fix.** Only a certificate of the controller that is sought counts.

**Test.** `tests/daemon/test_controller_recovery.py`: `test_a_sole_survivor_finds_the_successor_of_a_controller_that_had_moved_before[passed_on]`.

**Cost.** None.
