# A gate that was cut off between two terms of its own held up all packets at the standby that had taken over

Bug ME4. Fixed. Effect: routing.

**Found by** the simulator: `perch-sim 9390452`, one of 7,200 fresh seeds.

**How it showed.** The gate left a term for its own next one, and in that instant ceased to hear any node, for 269 ms. Its standby took over after 84 ms.
Two packets were lost 89 and 163 ms after that, so the loss spanned 179 ms, where 100 are allowed.

**Cause.** The guess was that a switch went on sending to the old gate. None did. Every packet waited at the new gate for up to 0.95 s, and those two lost their route meanwhile.
The owner had told the standby that the old term was handed over, as it was, so the standby kept packets in order as after a planned move: each waited for the old gate's answer.
That gate was not silent for long enough to be given up. Once it was back, it had frames and did not know its successor, so it did not answer until they had expired.

**Fix.** A gate does not wait for an old one that is silent already when it hears of the handover. An ordinary failover does not either.

**Test.** `tests/sim/split_handover_test.cc`: `GateCutOffBetweenItsTerms`, in which packets waited 50 to 329 ms. `tests/sim/test_simulate.py` has the seed.

**Cost.** What such a gate relays when it is back comes out of order, as after any false alarm.
