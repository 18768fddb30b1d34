# As a flood begins at a very slow gate, other customers can still lose packets

Bug Z22b. Fixed. Effect: overload.

**Found by** playing [a twin](../simulating-cpu-time.md) with other seeds.

**How it showed.** In `perch-sim 3 --scenario scenarios/flood-at-slow-gates.yaml --slowdown 2`, the gates have 4% of a core of half the usual speed.
The light customers lost up to 0.38% of their packets, where 0.1% is allowed, mostly in the flood's first 0.3 s. No session was reset.

**Cause.** A remainder of [Z22](flood-begins-at-slow-gate.md). What the flooder had queued before it was diverted was dropped only once it had waited 0.5 s.
To read and drop the rest took the others' wait past the 0.75 s at which their packets are stale.

**Fix.** It is dropped after 0.1 s, if diverted senders have over fifteen in sixteen of the datagrams that are being read.

**Tried.** A shorter wait alone: the test lost 103 packets with 0.5 s, 44 with 0.25 s and none with 0.12 s. But a stall leaves such waits too, and gets a gate's busiest customers diverted.
That would have added to [KN60](one-customer-loses-packets-with-no-fault.md).

**Test.** `tests/twins/twins_test.cc`: `AFloodAtSlowerGatesHarmsNobodyElse` and `AFloodAtSlowGatesHarmsNobodyElseWithAnotherSeed`.

**Cost.** A customer that has nearly all of a gate's traffic, and overloads it for a moment, can lose part of a burst that used to be only delayed.
