# On a phone, an event's age was broken within its number

Bug QW6. Fixed. Effect: status.

**Found by** an independent tester, in a browser, at 2e35e728.

**How it showed.** "80 s ago" was shown as "8", and "0 s ago" on the next line.

**Cause.** Small text in tables may break anywhere, for the sake of long descriptions.

**Fix.** An age does not break.

**Test.** `tests/web/test_page_misleads.py`, `test_an_age_is_not_broken_over_lines_on_a_phone`.

**Cost.** None.
