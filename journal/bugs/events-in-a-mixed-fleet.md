# `perch events` shows nothing for the whole fleet while one site still runs 0.1.0

Bug ST11. Fixed. Effect: status.

**Found by** an independent test of the store, ST11.

**How it showed.** With one site on 0.1.0, `perch events` printed only an error that named no site.

**Cause.** The table needed `unix_ms`, which 0.1.0 does not send, and an answer that could not be read ended the command for all sites.

**Fix.** The time is worked out from the age. A site whose answer is not understood is named and left out, as an unreachable one is.

**Test.** `tests/cli/test_reading_events.py` and `tests/interop/test_events_in_a_mixed_fleet.py`.

**Cost.** None.
