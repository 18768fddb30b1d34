# An admin's `perch confirm` that came too late kept another token's trial

Bug QO7, RE2. Fixed. Effect: config.

**Found by** an independent tester, at 2e35e728.

**How it showed.** The admin's trial had just lapsed, and a portal's was open. `perch confirm` said "revision 3 is confirmed".

**Cause.** Every trial counted as an admin's own.

**Fix.** Without a number it is the caller's own latest, and never another's, since the caller's may have left the history. It is refused if another of the caller's has lapsed since that one began. `--customer` does not reach another's either. At first it did, unless the caller's own had lapsed; a tester showed (RE2) that it can also have been rolled back by a colleague, or have left the history.

**Test.** `tests/controller/one_customers_rollback_test.cc`, `OfAnotherTokenAreNotConfirmedByAnAdminWhoIsTooLateForItsOwn` and `AreNotConfirmedInPlaceOfOneThatHasLapsedBesideThem`.

**Cost.** An admin who confirms another token's trial must give its number.
