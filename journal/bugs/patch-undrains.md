# `perch patch` refilled a host that somebody had just been told was safe to switch off

Bug N7. Fixed. Effect: status.

**Found by** a review from outside, at d166386.

**How it showed.** `perch drain host-0`, while a patch was at that host, said that it was safe to switch off. The patch
then undrained and filled it.

**Cause.** All drains set the same mark, and the patch looked only once at whether it was there already.

**Fix.** A patch's drain has a mark of its own, which replaces no other and which any other replaces. The leader lets a
patch remove only that.

**Test.** `tests/interop/test_patch_safety.py`: `test_a_drain_by_hand_outlasts_a_patch_of_the_same_host`;
`tests/controller/patching_test.cc`: `RemovesOnlyItsOwnDrainsEvenAfterAnElection`.

**Cost.** A new value in a node's record, and `for_patch` in two requests. Older controllers refuse that, and are then
asked without it.
