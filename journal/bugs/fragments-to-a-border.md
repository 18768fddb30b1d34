# A border drops the fragments of another site or of a reflector, and never gets its table

Bug PX7. Fixed. Effect: routing.

**Found by** an independent test that followed other routers' public bug reports, PX7.

**How it showed.** Across a link of 1,476 bytes one route passed and 200 did not. The session was reset every 9 s.

**Cause.** The fix of [CT7](multihop-session-stalls-at-a-narrow-link.md) let a border's segments be fragmented, but no sandbox reassembles. A reflector that does no path MTU discovery was offered 1,460 bytes.

**Fix.** A border's segments have DF like all others, and [find their size](../a-session-finds-its-path.md). A reflector outside the core subnet is offered 536 bytes, as a multihop neighbour is.

**Test.** `tests/interop/test_narrow_link_to_a_border.py`.

**Cost.** Such a reflector's table takes 2.7 times as many segments. A session that 0.2.1 opened keeps the offer that it made.
