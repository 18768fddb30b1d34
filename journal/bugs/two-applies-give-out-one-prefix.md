# Two applies at once gave one public prefix to two tenants

Bug QJ6. Fixed. Effect: isolation.

**Found by** an independent tester, at 2e35e728.

**How it showed.** Two `perch apply` commands, for two joined sites, both exited 0. The florist got 40 of 40 packets for half of the bank's prefix.

**Cause.** Each looked at the other site before either had stored anything.

**Fix.** The refusal that calls for a comparison reserves the prefixes, and `/v1/identities` lists them. Each client has then written before it reads, so at least one sees the other. The change is stored only if its reservation has been in every list since: a new leader knows none, and an old one ends only when a list leaves it out. So no clock bears on safety, and a slow client is not starved. If both see each other, the one whose site's name sorts later lets its reservation run out.

Two other designs were argued. To store on trial, look again and roll back gives both tenants the prefix for a while. A lock in the other sites needs a token that may write to each, where a reader's is enough now.

**Test.** `tests/controller/public_claims_test.cc`, `TakesAComparisonOnlyIfItHasListedThePrefixesEverSince`; `tests/interop/test_public_prefix_needs_a_yes.py`, `test_of_two_tenants_that_ask_at_once_one_gets_a_prefix`.

**Cost.** A contested prefix takes about 6 s. A client that sends `compared=true`, as `perch` 0.3.0 does, or a leader of 0.3.0, reserves nothing.
