# An admin's `perch confirm` that came too late kept another token's trial

Bug QO7. Fixed. Effect: config.

**Found by** an independent tester, at 2e35e728.

**How it showed.** The admin's trial had just lapsed, and a portal's was open. `perch confirm` said "revision 3 is confirmed".

**Cause.** Every trial counted as an admin's own.

**Fix.** Without a number it is the caller's own latest, and never another's, since the caller's may have left the history. It is refused if another of the caller's has lapsed since that one began. With `--customer` it is refused if the caller's last trial of that customer has lapsed.

**Test.** `tests/controller/one_customers_rollback_test.cc`, `OfAnotherTokenAreNotConfirmedByAnAdminWhoIsTooLateForItsOwn` and `AreNotConfirmedInPlaceOfOneThatHasLapsedBesideThem`.

**Cost.** An admin who confirms another token's trial must give its number or its customer.
