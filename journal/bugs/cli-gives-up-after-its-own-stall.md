# `perch` gave up after one try if it had itself been stopped meanwhile

Bug A12. Fixed. Effect: status.

**Found by** a developer or a reviewer; which was not recorded.

**How it showed.** `perch capture` was stopped for 5 s, as by a pager, and then ended with "no controller could answer: cannot
connect" while the controller ran. It was seen once, on a busy machine.

**Cause.** By reading: stopped inside a handshake, it finds that the controller has hung up. The 5 s that it allows for further tries
have passed by then too.

**Fix.** Every controller is tried at least twice.

**Test.** `tests/cli/test_answers.py`: `test_tries_again_however_late_the_first_try_fails`.

**Cost.** Where controllers take a request and never answer, `perch` waits twice as long before it gives up.
