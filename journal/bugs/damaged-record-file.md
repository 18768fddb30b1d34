# A controller whose record.json was damaged did not rejoin

Bug TL4. Fixed. Effect: recovery.

**Found by** an independent test of the operator's tools and disks, TL4.

**How it showed.** `perchd` exited, and advised emptying the folder.

**Cause.** A missing record made the disk count as old, but one that did not parse was an error.

**Fix.** It is kept as `record.json.damaged`, and then treated as missing.

**Tests.** `tests/daemon/test_damaged_disk.py`; `tests/interop/test_damaged_record_file.py`.

**Cost.** None.
