# The lab excused the reset of a session to an ASBR by a fault of the other ASBR, or of the other border

Bug VP3. Fixed. Effect: tests.

**Found by** an independent review of the lab's excuses.

**Cause.** The two sessions between an ASBR and the border of the other number were recorded under one name. So a fault of either ASBR or either border excused both.
A border that lost one ASBR and reset the other would have passed.

**Fix.** Each is recorded with its ASBR, and is excused only by a fault of one of its own ends. Faults of a customer's own nodes no longer excuse it either.

**Test.** `AnAsbrsSecondSessionIsExcusedOnlyByAFaultOfOneOfItsEnds` in `tests/lab/judge_test.cc`.
