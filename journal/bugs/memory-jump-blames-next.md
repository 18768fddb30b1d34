# Memory that jumped past the limit got the next session that grew closed

Bug T12. Fixed. Effect: overload.

**Found by** a developer or a reviewer; which was not recorded.

**How it showed.** In virtual time: a router's 100,000 routes fill the limit, the allocation jumps past it, and a reflector is
closed for announcing one route. This was left of [R5](limit-blames-wrong-session.md).

**Cause.** Allocated memory is measured between slices, so no UPDATE was seen to cross the limit.

**Fix.** A peer that adds to an excess which was there already goes only if it is in the middle of sending and holds as much as the excess.
Otherwise the one that uses the most goes, as under a lowered limit. A jump alone, as after a move, still closes nothing.

**Test.** `tests/bgp/limit_blame_test.cc`: `LimitBlame.MemoryThatJumps*`.

**Cost.** None known.
