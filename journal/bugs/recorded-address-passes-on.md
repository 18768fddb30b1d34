# A sole survivor never found a controller whose recorded address had passed to another

Bug A66. Fixed. Effect: recovery.

**Found by** a tester.

**How it showed.** Of five controllers, one had moved, and then four were lost. Another one's successor got the address that the first had moved to. A majority ran with their new files, but the survivor said "3 controllers must answer, and 2 do". Nothing was lost.

**Cause.** By [A59's fix](survivor-counts-a-replaced-machine.md), a recorded address is a former one only if it has no good certificate. Any controller's counted.

**Fix.** Only a certificate of the controller that is sought counts.

**Test.** The mark [has since been removed](../one-way-to-recover.md).
`tests/daemon/test_controller_recovery.py`: `test_a_controller_with_new_files_finds_one_that_has_moved_again_since_its_record`.

**Cost.** None.
