# The power hook was asked about a name that is no machine

Bug G6. Fixed. Effect: recovery.

**Found by** a review from outside, at d166386.

**How it showed.** It was asked about `host-0+1`, so a quarantined customer waited for ever on a machine that was off.

**Cause.** The solo's name was passed in place of its host's.

**Fix.** The hook is asked about the solo's host, as long as that host is at the solo's address.

**Test.** `tests/interop/test_power_hook_for_solos.py`: `test_the_hook_ends_the_wait_for_an_owner_whose_machine_is_off`.

**Cost.** None known.
