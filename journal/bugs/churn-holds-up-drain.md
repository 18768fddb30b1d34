# One customer's churn, or a source that slows, held up a drain for ever

Bug K9, M14. Fixed. Effect: drain.

**Found by** a review from outside, at d166386.

**How it showed.** Routes announced again at 60 MB/s kept a 34 MB copy unfinished for 90 s, and it was never called blocked. A shadow that
began to crawl after the first 3 s of a copy was never given up, and a copy began again when its source was released.

**Cause.** The receiver is paced while nothing braked the sandbox. The source was judged once, and the leader took any bytes for progress.

**Fix.** While a copy is outpaced, the owner's routing waits for it (`host/transfer.h`). Each fetch buys only so much of that, so a target
that crawls or stops does not set the pace, and routing gets a slice every 500 ms at least. A shadow cannot brake, so after 3 s of being
outpaced it sends the target to the owner. The target judges such a source every 3 s. The leader keeps a shadow while it is the source of the
next owner's copy. A copy that has taken a minute, and a second for each megabyte, makes way for one to another host. If that is as slow, it
goes on, and the drain is `blocked` and says so. A customer that waits as long for anything but a move blocks it too, with what it lacks. An owner
whose other targets have failed hands over to its shadow.

**Test.** `tests/sim/drain_under_churn_test.cc`: `DrainUnderChurn.*`; `tests/sim/copy_source_test.cc`: `LateCrawl.*`;
`tests/controller/troubled_copies_test.cc`: `SlowCopies.*`; `tests/sim/drain_across_cuts_test.cc`;
`tests/interop/test_drain_under_churn.py`.

**Cost.** While it is copied, a customer's routes change no faster than its share of `copy_mb_per_s` allows, at 128 bytes a change, or four
times its attributes if that is more. A slow target lowers that share, to a fortieth of the pace at worst, for the whole copy.
A copy from a shadow may begin again once, from the owner. The TCP buffers at the end of a copy are paced
in bytes by their source alone.
