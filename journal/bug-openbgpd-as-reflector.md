# `perch reflector-config` prints for a reflector that never withdraws

Bug M11. Open.

**How it showed.** OpenBGPD 7.7 ignores every withdrawal of a VPN route, which `tests/interop/test_reflectors.py` shows. The command prints
its config all the same, with a comment.

**Cause.** Nothing refuses that daemon.

**Tried.** No fix has been tried yet.

**Test.** Expected to fail: `tests/cli/test_reflector_config.py`: `test_nothing_is_printed_unasked_for_a_reflector_that_never_withdraws`.

**Until it is fixed.** Do not use OpenBGPD 7.7 as a reflector.
