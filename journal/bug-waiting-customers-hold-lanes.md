# Customers that wait for a fence keep others from a shadow

Bug N18. Open.

**How it showed.** A served customer's new shadow was still queued after ten minutes.

**Cause.** The moves of waiting customers are no longer reviewed, but still occupy their target's lanes.

**Tried.** No fix has been tried yet.

**Test.** Expected to fail: `tests/controller/stuck_planning_test.cc`:
`StuckPlanning.TheCopiesOfCustomersThatWaitForAFenceKeepNoOtherFromAShadow`.

**Until it is fixed.** Run the `perch fence` that the status gives.
