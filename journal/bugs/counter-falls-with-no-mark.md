# A billing counter falls unmarked when a stalled gate takes over from a successor that died with the owner

Bug ZD6. Fixed. Effect: status.

**Found by** an independent test of what operators are told, ZD6.

**How it showed.** Scrapes read 216, 617 and then 226 packets, with the same `discontinuity_time` and no `gap_time`.

**Cause.** A gate learned that another had run since its own term only from that gate or its owner. With both gone, it went on from its old counts.

**Fix.** The leader forgets a term only once a later one has run, so the gate also takes the oldest term in its orders for one that ran. It then goes on from what the leader last read, with a gap.

**Test.** `BilledBytes.DoNotFallWhenAStalledGateSucceedsOneThatDiedWithTheOwner`, and `tests/interop/test_counter_falls_with_no_mark.py`.

**Cost.** None.
