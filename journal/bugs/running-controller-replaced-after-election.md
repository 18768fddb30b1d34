# Just after an election, `perch replace-controller` took a running controller for down

Bug Z58. Fixed. Effect: status.

**Found by** a tester.

**How it showed.** The leader was killed, and the command was given the name of a running follower. In one try of five it exited 0, and revoked that one's certificate.

**Cause.** It took the first answer that was not `up`. A new leader says `silent` until a follower's first hello, for up to 200 ms.

**Fix.** The controller must still be silent a second later.

**Test.** `tests/cli/test_answers.py`, `test_replaces_no_controller_that_a_new_leader_has_yet_to_hear`.

**Cost.** The command takes a second longer.
