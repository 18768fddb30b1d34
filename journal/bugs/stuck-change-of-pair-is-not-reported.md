# A change of pair that cannot end is not reported

Bug QD20. Open. Effect: status.

**Found by** an independent tester.

**How it shows.** After 90 s the customer still has sessions to all four borders, and `perch status` says "healthy", with "0 moving".

**Trigger.** A reflector sends pair 1 a route that it does not send pair 2, as after a slip in its filters. A customer with that route is given pair 2.

**Cause,** as read. `Speaker::advance_change_of_pair()` in `bgp/speaker_pairs.cc` waits at the lacking route, and tells nobody which. `controller/api/status.cc` never looks at `former_pairs()`.

**Until it is fixed.** After a change of pair, see in `perch show peers CUSTOMER` that the former pair's sessions are gone. If they stay, compare the two pairs' routes.

**Test.** `tests/interop/test_stuck_change_of_pair_is_not_reported.py`.
