# Routes stayed stale for over 120 s after a restore and a loss of power, or after a clock stood still

Bug K15, M10. Fixed. Effect: routing.

**Found by** a review from outside, at d166386.

**How it showed.** Power failed within a second of a restore, and routes stayed stale for 135 s. The same could follow
if a controller's clock came back from a blackout at the time that it had last saved.

**Cause.** The record of outages called every customer that it did not list healthy, also those that were restored after
it. Its age was taken from any wall clock that was not behind it.

**Fix.** A blank site's record calls all others overdue, and is replaced before the first customer is placed. A leader trusts its wall clock only if the kernel calls it
synchronised, or if its own machine stored the record and has run since.

**Test.** `tests/sim/restored_outage_test.cc`; `tests/controller/outage_test.cc`:
`IsTakenToBeOverdueIfTheWallClockMayHaveStoodStill`,
`IsNotOverdueIfPowerFailsJustAfterTheSitesFirstConfig`

**Cost.** If the gate, the owner and the leader are all lost, and NTP has not yet set the next leader's clock, routes
are withdrawn early. The record has a new field.
