# A withdrawn route stays in use while a change of pair is being taken back

Bug QD11. Open. Effect: routing.

**Found by** an independent tester.

**How it shows.** 135 s after the last withdrawal the route is still the best and only path, and the customer's router has it. With no move it goes at once.

**Trigger.** A reflector changes a route and withdraws it, first at one border only. The customer is given pair 2, and at once pair 1 again. That move cannot end, as pair 2 has a route which pair 1 lacks. The reflector then withdraws the route at the other three borders.

**Cause,** as read. `Speaker::review_borders()` in `bgp/speaker_pairs.cc` has `BorderPair` watch only the former pair, which is now pair 2. `BorderPair::release_slice()` skips pair 1's holds, so its stand-in has no end.

**Until it is fixed.** See that the reflectors send every pair the same routes, so that a change of pair ends.

**Test.** `tests/interop/test_dead_route_outlasts_a_move_taken_back.py`.
