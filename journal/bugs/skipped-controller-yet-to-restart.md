# A resumed patch skipped a controller that was about to restart, and took the next

Bug A58. Fixed. Effect: drain.

**Found by** a developer.

**How it showed.** A controller's command succeeded, as `shutdown -r +1` does, and the patch stopped before the restart. With `--resume --skip` for that controller, it restarted the other two and gave up its claim. Two could so have been down together.

**Cause.** The skipped controller still voted, and [A52's fix](finished-patch-keeps-claim.md) ends the claim whatever was skipped.

**Fix.** The patch refuses to skip a controller whose command has succeeded while the same process is up, and keeps its claim.

**Test.** `tests/interop/test_patch_safety.py`: `test_a_resumed_patch_does_not_skip_a_controller_that_is_about_to_restart`.

**Cost.** If the command will never restart it, the operator must. One that is silent, or whose command has failed, can still be skipped, and is then the operator's affair.
