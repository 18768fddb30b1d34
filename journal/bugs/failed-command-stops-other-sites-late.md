# A failed command did not stop the other sites until its whole wave had ended

Bug RD3. Fixed. Effect: drain.

**Found by** an independent tester.

**How it showed.** In ams one command failed after 1 s, and another took 25 s. Meanwhile fra was patched to its end.

**Cause.** The other sites were told only when the site's run had ended and its report was stored.

**Fix.** They are told as soon as a command fails or a promise breaks. They also look again just before each wave, after they have waited for it.

**Test.** `tests/cli/test_patch_windows.py`, `test_a_failed_command_stops_the_other_sites_while_the_rest_of_its_wave_runs`.

**Cost.** None.
