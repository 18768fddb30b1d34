# `perch reflector-config` printed for a reflector that never withdraws

Bug M11. Fixed. Effect: routing.

**Found by** a review from outside, at d166386.

**How it showed.** OpenBGPD 7.7 ignores every withdrawal of a VPN route, which `tests/interop/test_reflectors.py` shows.
The command printed its config all the same, with a comment.

**Cause.** Nothing refused that daemon.

**Fix.** It is refused, with the reason, unless `--despite-lost-withdrawals` is given.

**Test.** `tests/cli/test_reflector_config.py`: `test_nothing_is_printed_unasked_for_a_reflector_that_never_withdraws`.

**Cost.** A script that prints for OpenBGPD needs the flag.
