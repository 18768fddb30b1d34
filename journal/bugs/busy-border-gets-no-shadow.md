# A busy border on a host that is short of memory got no new shadow

Bug VD1, VD2. Fixed. Effect: outage.

**Found by** an independent test of [the fix for G619](slow-copy-of-a-border-never-ends.md), VD1 and VD2. It was what was left of that bug.

**How it showed.** Hosts had 400 MB and copied at 1 MB/s. The border had 143 MB, and was offered 20,000 UPDATEs/s. After its shadow's crash it was copied three times in 130 s, and stayed unprotected.
The target held two copies meanwhile, and reached 412 MB (VD2). With 8,000 UPDATEs/s, or with 900 MB, it was protected again.

**Cause.** Each page that changes during a copy is held twice, which took the owner over 80% of its memory. Its journal then fell back to 32 MB, and no longer led on from the copy.
The second copy at the target followed from that: a follower keeps its old copy until the next is whole.

**Fix.** The owner sends its batches *ahead* to a host that is copying, and keeps only the last 3 s. The target has room for them, as it holds no page twice. It then asks for what follows the last of them, and says how far it has replayed, so none counts as acknowledged.
A follower that is promoted before it has replayed them drops them. Between builds the owner keeps its checkpoints, as before.

Raising the 80% would have passed the test, and failed with a few megabytes less.

**Test.** `tests/interop/test_busy_border_gets_no_shadow.py`; `FollowerSentAhead` in `tests/host/follower_test.cc`. VD2 has no test of its own.
