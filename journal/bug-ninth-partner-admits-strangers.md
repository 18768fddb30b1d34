# A customer with over eight partners gives its routes to a stranger that names it

Bug KN36. Open. Effect: isolation.

**Found by** a reading of the project's own records, KN36.

**How it showed.** A bank shared its target with nine tenants. A customer of another site, which was none of them, had that target and named the bank. Its router got the bank's route. With eight partners it got none.

**Cause.** A route has room for eight partners, and beyond that says `"*"`. [Tenants' marks](tenant-marks.md#what-is-left) also do not guard routes that have no mark, nor a mistake that is older than the upgrade. Those two have no marked test.

**Until it is fixed.** Name at most eight partners for a customer, with a wildcard such as `bank-*` if need be. Give strangers no target in common, and run `perch check`.

**Test.** `tests/interop/test_ninth_partner_admits_strangers.py`. No fix has been tried.
