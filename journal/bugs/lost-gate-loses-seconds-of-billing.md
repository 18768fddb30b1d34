# A gate's loss cost seconds of billed packets, and more with no leader

Bug SX4. Fixed. Effect: status.

**Found by** an independent stress test, SX4.

**How it showed.** Each crash of a gate lost 1.8 to 4.8 s of counts. One that had been cut off from the leader for 20 s lost all 20. Gates that were only paused or cut off lost 1.3 and 3.5 s.

**Cause.** The successor went on from the leader's last reading.

**Fix.** [The standby keeps a copy](../counters-at-the-standby.md).

**Test.** `LostGate` in `tests/sim/unbilled_bytes_test.cc`, `CounterCopies`, and `tests/interop/test_billing_is_whole.py`.

**Cost.** See that entry. What a paused gate had counted since its last copy is not added when it comes back later than the leader waits.
