# The advice to wait for a drain again drops `--unprotected`

Bug U15. Fixed. Effect: status.

**Found by** a tester.

**How it showed.** `perch drain X --unprotected` timed out, and advised `perch drain X`. That replaced the drain with an ordinary one, which was blocked.

**Cause.** The advice named only the nodes.

**Fix.** It repeats the option.

**Test.** `tests/cli/test_fleet.py`: `test_the_advice_to_wait_again_repeats_unprotected`.

**Cost.** None.
