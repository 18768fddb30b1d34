# With three racks and uneven load, gates move to and fro every second

Bug RU2. Fixed. Effect: outage.

**Found by** the scenario `partition`, with seed 287811, on four cores.

**How it showed.** For as long as one gate was busier than the others, some of its customers left it for `load` and came back for `racks`, once a second. The gate was never relieved.
A rack was cut off just as one of them had arrived. Its gate and its shadow were both in that rack, and the shadow was promoted. It was down until the cut ended, 20 s later, and lost its ten sessions.
That the gate still held the pledge which it takes for a move is inferred, from the promotion.

**Cause.** With three racks, a gate that is relieved can only go to its shadow's rack, and the shadow is meant to move on. But the gate is reviewed first, and went back unless its old node had its share of *customers*. A node that has just been relieved has fewer.

**Fix.** Nor does it go back to a node that would then have more than its share of packets, or more than it can carry. The shadow moves instead.

**Left.** A move for load still puts a gate in its shadow's rack until the shadow has been copied, [as was decided](../planning-for-the-failure.md). That now happens once.

**Test.** `tests/controller/placement_test.cc`: `Placement.AGateThatLeftForItsLoadIsNotSentBackForItsRack`. Six customers' gates moved 113 times each in a minute, and now once. With the same seed, `partition` then passed, with 138 moves in place of 524.

**Cost.** One copy of a shadow for each such move.
