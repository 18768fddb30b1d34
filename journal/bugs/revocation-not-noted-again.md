# The first token's revocation was never noted if the disk was full at that moment

Bug TL7. Fixed. Effect: security.

**Found by** an independent test of the operator's tools and disks, TL7.

**How it showed.** `/etc/perch` was full for a second. After a later loss of every `data_dir`, the revoked token worked again.

**Cause.** The note was tried once.

**Fix.** It is tried every second until it is written. Meanwhile only the log tells of it.

**Tests.** `tests/interop/test_revocation_is_not_noted_after_a_full_disk.py`.

**Cost.** None.
