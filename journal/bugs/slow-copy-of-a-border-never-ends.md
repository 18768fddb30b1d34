# A border whose copy took over 20 s was copied again for ever, so its host could not be drained

Bug G619. Fixed. Effect: drain.

**Found by** the logs of [`full-site`](full-site-fails-a-drain.md). It came with [the fix for LD2](border-works-in-one-step.md), and was never released.

**How it showed.** Border A had 444 MB, which took 50 s to copy. Its new host then began again at once. The drain of its owner and its shadow had one customer to go until it was given up.

**Cause.** A customer's snapshot ends its copy, so 20 s and 32 MB of journal are enough to follow on from it. Since it is sent in slices, a border's snapshot begins its copy, and the journal had moved on by the end.
A lost shadow could not be replaced either.

**Fix.** A border's owner trims nothing from its journal while a follower copies. That journal may grow by the border's own size, which is enough whenever the copy is faster than the journal grows.

**Test.** `SlowCopyOfABorder.EndsInAMove`, `FollowerTest.ABordersJournalMayGrowByTheBordersSize`, and `tests/interop/test_slow_copy_of_a_border.py`.

**Cost.** While a border is copied, its owner and its shadow may each hold up to twice its memory. A host that is over 80% full keeps only 32 MB, so a busy border's copy [can still begin again there](busy-border-gets-no-shadow.md).
So it can between builds, where the checkpoints that stand in for the journal have their old bound in bytes.
In a site of 20 million routes on a crowded machine the drain took 32 s. Two handovers were tried before the new owner had caught up, and were called off, and the border's hosts had steps of up to 50 ms.
