# A patch that was started again left drained what the last one had drained

Bug A42. Fixed. Effect: drain.

**Found by** a tester.

**How it showed.** A command failed, and the operator deleted the log and started again. The new patch said that the
host was patched, never undrained it, and then found no room for the next host's customers.

**Cause.** It took any drain that it found for somebody's own, and sent no undrain.

**Fix.** A patch always sends its undrain, which removes only a patch's mark. A drain shows `for_patch`, and nodes that
have it go first.

**Test.** `tests/interop/test_patch_safety.py`:
`test_a_patch_that_is_started_again_first_takes_back_what_the_last_one_left_drained`.

**Cost.** One more key in a drain's view.
