# As a flood begins at a very slow gate, other customers can still lose packets

Bug Z22b. Open. Effect: overload.

**Found by** playing [a twin](simulating-cpu-time.md) with other seeds.

**How it showed.** In `perch-sim 3 --scenario scenarios/flood-at-slow-gates.yaml --slowdown 2`, the gates have 4% of a core of half the usual speed.
The light customers lost 227 packets, or 0.38%, where 0.1% is allowed. The longest losses were in the flood's first 0.3 s. No session was reset.
The other seeds from 1 to 8 lost 0.04% at most.
That run now passes, as do seeds 1 to 3 at a slowdown of 2.3. At 2.6, with `forwarding: host`, two of the three still lose 0.16 and 0.27%.

**Cause.** It is a remainder of [Z22](bug-flood-begins-at-slow-gate.md): packets grow stale behind what the flooder queued before it was diverted.

**Tried.** What the flooder had queued is dropped once it has waited 0.5 s, and the test then loses 103 packets. With 0.25 s it loses 44, and with 0.12 s none.
That was not kept. A stall leaves such waits too, and gets a gate's busiest customers diverted, so it would add to [KN60](bug-one-customer-loses-packets-with-no-fault.md).

**Test.** Expected to fail: `tests/twins/twins_test.cc`: `AFloodAtSlowerGatesHarmsNobodyElse`. Its mark excuses only a loss of under 1%.

**Until it is fixed.** Give I/O nodes cores of their own, and room for a flood.
