# A stranger imported public routes by a former Internet target

Bug GD13, DR7. Fixed. Effect: isolation.

**Found by** an independent test of the guards, GD13, from a lead of the review of the design, DR7.

**How it showed.** `internet_targets.customers` was renumbered while a bank's nodes were cut off. A florist was given the old value
for its VPN, and its router learnt the bank's public prefix.

**Cause.** Only a change of a customer called `Vacated::note`, which knew only the targets in that customer's own config.

**Fix.** `Catalog::store` notes every customer that may give something up in one place, and with a change of the site that is all of
them. A customer gives the three targets up when they change, when it leaves the Internet, and when it is deleted. They are then held
[as public prefixes are](public-prefix-is-not-held.md), but against every VPN, and for 120 s more. They can return to `internet_targets` at once, so a rollback need not wait.

The same mistake lay in the other direction: a VPN's former target could become one of the Internet's while routes still had it. That is refused too.

**Test.** `tests/controller/holds_test.cc` and `tests/interop/test_internet_targets_are_not_held.py`.

**Cost.** Renumbering the targets writes one record to etcd for each customer with Internet access.
