# Rolling back a change of tenant made a running customer anew

Bug XA1. Fixed. Effect: recovery.

**Found by** an independent test of [the hold on public prefixes](public-prefix-is-not-held.md), XA1. No release had it.

**How it showed.** One revision gave a bank a tenant and a second office with the same public prefix. Its rollback deleted the bank, created it again and held it back.

**Cause.** The second office gave the prefix up under the tenant that the bank was leaving, so the bank counted as a stranger to its own prefix.

**Fix.** In a restore or a rollback, a customer takes nothing by keeping a prefix that it has.

**Test.** `Holds.ARollbackOfItsTenantDoesNotMakeACustomerTheHeirOfItsOwnPrefix` in `tests/controller/holds_test.cc`.
