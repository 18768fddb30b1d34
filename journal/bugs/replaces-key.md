# `perch replace-controller` left a `replaces` that kept a controller out

Bug S16. Fixed. Effect: recovery.

**Found by** a review from outside, at d166386.

**How it showed.** After a replacement at a wrong address and then at the right one, the new machine waited for ever.
Once another controller was given the first machine's address, the first refused to start, or retired that healthy
controller.

**Cause.** `replaces` held only the last address, and a member was matched by that address alone.

**Fix.** It lists every address that the name has had, and a member is matched by name and address together.

**Test.** `tests/daemon/test_etcd_faults.py`:
`test_a_replacement_at_a_wrong_address_can_be_made_again_at_the_right_one`,
`test_a_controller_starts_although_another_has_been_given_its_old_address`,
`test_a_controller_that_rejoins_does_not_retire_the_one_at_its_old_address`.

**Cost.** `replaces` is now a list; one address is still read.
