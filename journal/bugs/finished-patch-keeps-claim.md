# A patch that was finished with `--skip` kept its claim for good

Bug A52. Fixed. Effect: drain.

**Found by** a tester.

**How it showed.** A host did not come back from its reboot. `--resume --skip` patched the rest, exited 0 and deleted
its log, and every later patch was refused.

**Cause.** The fix of [A40](stopped-patch-gives-up-claim.md) kept the claim for any node that had not returned, even
at the end of the patch.

**Fix.** A patch that gets to the end gives its claim back, with `force=true` so that a skipped controller does not keep
it either. The refusal of a second patch also says what to do about a dead node.

**Test.** `tests/interop/test_patch_safety.py`:
`test_a_patch_that_is_finished_without_a_node_that_never_restarted_keeps_no_claim`;
`tests/controller/late_request_test.cc`: `IsGivenBackByForceThoughAControllerHasNotReturned`.

**Cost.** Whoever skips a controller must see to it that no restart of it is pending.
