# `apply --wait` said "in effect" before a border had asked for a new customer's routes

Bug KN21b. Fixed. Effect: status.

**Found by** the test of [KN21](new-customer-waits-for-a-refresh.md), of which it was a part.

**How it showed.** `perch apply --wait` returned 29 s before the customer's router had its VPN's one route, which both borders had discarded.

**Cause.** It waited for the customer's owner and gate alone.

**Fix.** It then asks each border whether it has discarded routes of any of those customers, and waits while one has yet to ask for them. The leader puts the question by the targets in their config.
Most borders have discarded nothing, and say so in the first answer.

**Not chosen.** A border's report names only what a client has asked it for. A new customer is in effect before it has a session, so a wait by the report would end too soon.

**Cost.** It waits for both borders, as their reflectors may differ, and so for 30 s at least where routes were discarded. It does not wait for the answer of the reflector, which marks no end to it.
A border that is down, or of 0.2.1, is not waited for. The API's `revision_in_effect` means what it did.

**Test.** `test_each_has_them_once_it_is_said_to_be_in_effect` and `test_only_the_customer_that_lacks_routes_is_waited_for` in `tests/interop/test_new_customer_waits_for_a_refresh.py`.
