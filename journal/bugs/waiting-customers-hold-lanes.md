# Customers that waited for a fence kept others from a shadow

Bug N18. Fixed. Effect: drain.

**Found by** a review from outside, at d166386.

**How it showed.** A served customer's new shadow was still queued after ten minutes.

**Cause.** The moves of waiting customers are not reviewed, but still occupied their target's lanes.

**Fix.** The moves of a customer that is stuck behind an obstacle take no lane.

**Test.** `tests/controller/stuck_planning_test.cc`, `TheCopiesOfCustomersThatWaitForAFenceKeepNoOtherFromAShadow`.

**Cost.** When such customers go on, a host may for a while take more copies at once than its lanes allow.
