# A circuit's byte counter fell when a host crashed

Bug F33. Fixed. Effect: status.

**Found by** a review.

**How it showed.** At 100 Mbit/s, `perch show circuits` gave 1,116,411,387 bytes before the owner was killed, and 1,088,994,925 after. Nothing marked that, so a poller saw a wrap.

**Cause.** The shadow had the owner's counts of up to 5 s before, and a replacement had none.

**Fix.** [The gate counts](../counting-at-the-gate.md), and `discontinuity_time_ms` changes if its counts are lost.

**Test.** `tests/sim/circuit_counters_test.cc`; `tests/io/circuit_counters_test.cc`; `tests/interop/test_counters.py`.

**Cost.** See that entry.
