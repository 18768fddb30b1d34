# The next customer at a deleted customer's address got its Internet packets

Bug BD1, DR10. Fixed. Effect: isolation.

**Found by** an independent test of the borders, BD1. A review of the design had the other direction as a lead, DR10.

**How it showed.** A gateway still had a route to a deleted bank, whose label was 4116. A florist was given the bank's address, and
the label 4117. All 200 packets for the bank's public prefix came out in the florist's VPN.

**Cause.** A sandbox answers to two labels, its own and `config::public_label`, which differs in the lowest bit. `Vacated` held
only the first. Labels count up, so the second was often the very next one.

**Fix.** `Vacated::holders_of` looks under both. That covers labels that are handed out, written by hand, restored or rolled back.
It does so whether or not either customer has Internet access: stored records do not say, and the heir can get it later.
Giving every customer an even label would have changed the labels of stored customers.

**Test.** `Holds.BothLabelsOfADeletedCustomerGoToNoStrangerAtItsAddress` in `tests/controller/holds_test.cc`, and
`tests/interop/test_heir_gets_the_public_label.py`. Two tests of `tests/controller/shared_targets_test.cc` gave a stranger exactly
that label. They now expect it to be refused or passed over.

**Cost.** One more hand-written label is refused at a deleted customer's address.
