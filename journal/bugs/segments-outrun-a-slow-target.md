# A busy border's move to a host that is very short of CPU does not end

Bug G621b. Fixed. Effect: drain.

**Found by** a try at [the mover](../moves-converge.md) in the simulator, on cores eight times slower, with the targets stopped for 40% of the time.

**How it shows.** Both copies end after 3 s. Their lag then swings between 800 and 4,500 batches, and no handover is tried. Nothing is reset or lost. Before the mover's change the shadow moved, and three handovers of the owner failed.

**Cause.** The owner can slow its routing, but not its peers' segments, and it writes a batch for each round that has any. While it waits its rounds are shorter, so it wrote 1,200 batches a second in place of 500.
A host reads its streams for a fixed time in each round, which let those targets take in about 1,200.

**Fix.** [Hosts run by ticks](../hosts-run-by-ticks.md). Small segments wait in a queue that is no part of the sandbox, so the gate's table and the copies need not wait with them.
The same run's drain now ends after 34 s.

**Test.** `tests/sim/test_slow_border_move.py`.
