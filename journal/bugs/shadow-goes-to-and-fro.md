# When two hosts are short of memory, a shadow moves between them 30 times a second

Bug QL5. Open. Effect: overload.

**Found by** an independent tester.

**How it shows.** The leader logs moves for `crowded` with no end, each a new term. The customer is at times not `protected`, and the 20,000 events that a site keeps are gone in 4 minutes. No session was reset.

**Trigger.** No fault. A customer outgrows its shadow's host, and grows on while it is copied to the next, so that this has no room either.

**Cause,** as read. `Search::misfit()` in `controller/planning/placement.cc` asks no room of a host that has a copy, and the former shadow still reports one when the next plan is made. `Review::serves()` checks room only for an owner, and `Review::begin()` exempts `crowded` from `has_left()`.

**Until it is fixed.** Keep a host with room for the largest customer, and set `expected_routes` before a table grows.

**Test.** `tests/interop/test_shadow_goes_to_and_fro.py`. The second growth must come during a copy of about a second. It did in the tester's four runs. In one replay on crowded cores it came 2 s after the copy, and the bug did not show.
