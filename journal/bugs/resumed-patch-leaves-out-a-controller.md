# `patch --resume --only io` gives up its claim while a controller's restart is due

Bug U16. Fixed. Effect: drain.

**Found by** a tester.

**How it showed.** A controller's command had scheduled a reboot, and the patch had stopped. Resumed for another role, it ended and gave up its claim. The next patch took a second controller, and both were down together.

**Cause.** The refusal of A58 looked only at nodes that were skipped by name.

**Fix.** It looks at every node that the patch leaves out.

**Test.** `tests/interop/test_patch_safety.py`: `test_a_resumed_patch_does_not_skip_a_controller_that_is_about_to_restart`.

**Cost.** None.
