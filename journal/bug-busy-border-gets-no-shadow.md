# A busy border on a host that is short of memory gets no new shadow

Bug VD1, VD2. Open. Effect: outage.

**Found by** an independent test of [the fix for G619](bug-slow-copy-of-a-border-never-ends.md), VD1 and VD2. It is what is left of that bug.

**How it shows.** Hosts had 400 MB and copied at 1 MB/s. The border had 143 MB, and was offered 20,000 UPDATEs/s. After its shadow's crash it was copied three times in 130 s, and stayed unprotected.
The target held two copies meanwhile, and reached 412 MB (VD2). With 8,000 UPDATEs/s, or with 900 MB, it was protected again.

**Cause.** Each page that changes during a copy is held twice, which took the owner over 80% of its memory. Its journal then falls back to 32 MB, and no longer leads on from the copy.
The leader [keeps room for both](room-for-a-border.md) only where it can, by moving customers away, and here the border alone is too large. A follower keeps its old copy until the next is whole.

**Considered, not tried.** Sending the journal to the target while it copies, so that the owner keeps none. It needs an acknowledgement that does not count as a shadow's.

**Until it is fixed.** Give the borders' hosts three times a border's memory, and leave `copy_mb_per_s` unset.

**Test.** `tests/interop/test_busy_border_gets_no_shadow.py`. VD2 has no test of its own.
