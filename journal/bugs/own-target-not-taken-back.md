# A trial could not be rolled back for 120 s after a partner had left the route target

Bug A35. Fixed. Effect: recovery.

**Found by** a tester.

**How it showed.** A customer that shared a target was deleted, and its partner ceased to name it. The partner's target was then changed on trial. Neither the leader nor `perch rollback` could give it back, and the partner stayed out of its VPN.

**Cause.** It counted as a newcomer to the target, and so needed the deleted customer's consent.

**Fix.** In the rollback of the latest revision, a customer needs no former user's consent for targets that are held in its own name. That is not so for older revisions, or after writes were lost, as a stranger may have had the target in between.

**Test.** `tests/controller/shared_targets_test.cc`: `TheWayBackIsOpenJustAfterAPartnerHasLeft`, and `ATargetThatHasBeenAnothersSinceIsNotTakenBack` for what stays refused.

**Cost.** None.
