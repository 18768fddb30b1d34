# `perch capture` says "0 missed" after missing nearly all

Bug V7. Open.

**How it showed.** A reader that stalled for 12 s lacked 702 of 732 pings, and the last line said `0 missed`.

**Cause.** The gate forgets a capture after 10 s, and then raises the reader's position to the new capture's start without counting.

**Tried.** No fix has been tried yet.

**Test.** Expected to fail: `tests/interop/test_true_answers.py`:
`test_a_capture_whose_reader_stalls_has_every_frame_or_says_that_it_has_not`.

**Until it is fixed.** Write captures to a file, and not into a pager.
