# A site that never had a customer told its fleet to restore it

Bug AP6. Fixed. Effect: status.

**Found by** an independent test of the API's clients and the upgrade, AP6.

**How it showed.** The controllers of a site with no config were installed anew. It was `healthy`, but commands for the fleet failed with
"run `perch restore` first".

**Cause.** Any blank site in a new era counted as awaiting a restore, though a node begins an era merely by having known a later leader. The
status used another rule.

**Fix.** The era's record notes that a node has reported a customer to the blank site. The requests and the status both go by that. While an
awaited I/O node is silent, reads of a blank site are still refused, and name that node.

**Tests.** `tests/controller/awaited_restore_test.cc`, `tests/interop/test_empty_site_blocks_the_fleet.py`.

**Cost.** One field in the era's record, with no new format.
