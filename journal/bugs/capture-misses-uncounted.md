# `perch capture` said "0 missed" after missing nearly all

Bug V7. Fixed. Effect: status.

**Found by** a review from outside, at d166386.

**How it showed.** A reader that stalled for 12 s lacked 702 of 732 pings, and the last line said `0 missed`.

**Cause.** The gate forgets a capture after 10 s, and then raises the reader's position to the new capture's start without counting.

**Fix.** A page that is asked for with a number of an earlier capture has `gap` set. `perch` then says so at once, and its last line
says that an unknown number were missed. So it does when a gate has died.

**Test.** `tests/interop/test_true_answers.py`: `test_a_capture_whose_reader_stalls_has_every_frame_or_says_that_it_has_not`.

**Cost.** One more key in a page.
