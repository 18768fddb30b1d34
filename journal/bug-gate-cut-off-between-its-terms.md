# A gate that is cut off between two terms of its own can cost packets after its standby has taken over

Bug ME4. Open. Effect: routing.

**Found by** the simulator: `perch-sim 9390452`, one of 7,200 fresh seeds.

**How it showed.** The gate left a term for its own next one, and in that instant ceased to hear any node, for 269 ms. Its standby took over after 84 ms, and three packets were lost until then.
But two more from the customer's routers were lost 89 and 163 ms after the takeover. So the loss spanned 179 ms, where 100 are allowed. No session was reset.

**Cause.** Not traced. The old gate dropped three packets as `hold_overflow`, so a switch may have gone on sending to it. The seed passes with 3a4c58bd, which may only have timed the cut otherwise.

**Until it is fixed.** No way to avoid it is known. No packet was lost after the cut.

**Test.** `tests/sim/test_simulate.py`: `test_a_gate_that_is_cut_off_between_its_terms_costs_no_packet_after_the_takeover`. It rests on that seed.
