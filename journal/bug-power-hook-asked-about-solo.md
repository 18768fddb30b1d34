# The power hook is asked about a name that is no machine

Bug G6. Open.

**How it showed.** It was asked about `host-0+1`, so a quarantined customer waited for ever on a machine that was off.

**Cause.** The solo's name is passed in place of its host's.

**Tried.** No fix has been tried yet.

**Test.** Expected to fail: `tests/interop/test_power_hook_for_solos.py`: `test_the_hook_ends_the_wait_for_an_owner_whose_machine_is_off`.

**Until it is fixed.** Have the hook cut `+N` from the name.
