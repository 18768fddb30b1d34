# A gate's crash loses the bytes that were counted since the last scrape

Bug KN5. Fixed. Effect: status.

**Found by** a reading of the project's own records, KN5.

**How it showed.** In the simulator, a gate carried 30 s of load, and lost power 10 s after that had ended. The circuit's counter fell below what it had been.

**Cause.** Circuits are [counted at the gate](../counting-at-the-gate.md), and a crash starts the counters again, as [the manual](../../docs/counters.md) says.

**Fix.** The leader reads every gate each 5 s, and keeps the last counts that it or any client has read. A successor that gets no final counts goes on from those, so no reading falls.
`discontinuity_time` stays, as a program that takes it for a start from zero would bill everything again; the new `gap_time` marks the loss. A gate is told of its disabled circuits, and keeps their counts.

Two relatives went with it. A term that begins with neither the last standby nor the last owner alive has a gap too, since their term may have run unseen (KN32).
And a scrape took a customer from the first node that answered, which could be a gate that did not know that it had been replaced. It now takes only the present one's.

Exact counts would need each packet to wait for a second node. A copy at the standby was not built: a client may have read more than the standby has, so the counter could fall.

**Test.** `tests/sim/unbilled_bytes_test.cc`, `tests/sim/circuit_counters_test.cc` and `tests/interop/test_counters.py`.

**Cost.** A scrape each 5 s. By [the figures for one](../customer-counters.md) at 75,000 circuits, that is about 1% of the leader's thread and 1 to 3% of one gate's; it was not measured again.
A crash still loses up to 5 s of counts, and all since the last scrape if the leader is lost with the gate.
