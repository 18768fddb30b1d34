# With `--timeout 0`, a patch began a wave in the last seconds of its window

Bug QO12. Fixed. Effect: drain.

**Found by** an independent tester, at 2e35e728.

**How it showed.** `--until +5s --timeout 0` drained and restarted a host, and overran.

**Cause.** A wave that has not been timed is guessed to take the timeout, and 0 was taken for no time, where it means for ever.

**Fix.** Such a wave fits no window, and the message asks for `--wave-time`.

**Test.** `tests/cli/test_patch_windows.py`, `test_a_wave_that_may_take_for_ever_fits_no_window`.

**Cost.** None.
