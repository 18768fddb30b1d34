# A leader of the last release called the repeat of a stored change invalid

Bug AP1. Fixed. Effect: status.

**Found by** an independent test of the API's clients and the upgrade, AP1.

**How it showed.** This build made a rollback, restore, prune or confirmation, and 0.2.0 led next. The repeat got 400, "has been used for
another change".

**Cause.** 0.2.0 tells a repeat by the exact list of subjects in its receipt. The finer rules of order had added to that list, and reordered
it. Keeping the old subjects among the new ones had been tried, and was not enough.

**Fix.** The list is that of 0.2.0 again. Two new fields, which 0.2.0 skips, say by what else the receipt overtakes, and by what it does
not. A second whole list would have doubled the receipt of a large apply.

**Tests.** `tests/controller/late_request_test.cc`, `tests/interop/test_repeat_under_the_last_release.py`.

**Cost.** Two fields in a receipt, with no new format.
