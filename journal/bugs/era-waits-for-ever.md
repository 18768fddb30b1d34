# A new era waited for ever for an I/O node that had come back at another address

Bug N19, M17. Fixed. Effect: recovery.

**Found by** a review from outside, at d166386.

**How it showed.** The status advised `perch fence io-2`, which was refused as the new process was reporting. Nothing
was placed, moved or repaired.

**Cause.** The processes that an era waits for were not among those that a fence could hit.

**Fix.** They are, and the power-status hook is asked about them too. A silent I/O node still stops all repairs until it
is fenced, on purpose: nobody knows which customers it holds.

**Test.** `tests/controller/stuck_planning_test.cc`: `ANewEraEndsItsWaitForAnIoNodeThatHasComeBackAtAnotherAddress`;
`tests/controller/era_wait_test.cc`: `IsEndedByThePowerStatusHook`

**Cost.** None known.
