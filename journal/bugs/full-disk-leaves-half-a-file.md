# A workstation's full disk left files that blocked later commands

Bug TL5. Fixed. Effect: recovery.

**Found by** an independent test of the operator's tools and disks, TL5.

**How it showed.** A patch could not be resumed. An empty `node.pem` made every later `add-node` fail. A part of a backup was left under its name, with the reason "Success".

**Cause.** A failed write left what it had written.

**Fix.** A file or node's folder that cannot be finished is removed, by `perchd export` too. A node's key is written last. A last line of the patch's log that was cut short is dropped.

**Tests.** `tests/cli/test_patch_promises.py`; `tests/interop/test_full_disk_leaves_half_a_file.py`.

**Cost.** None.
