# The last release's `perch` could not resume a newer one's patch

Bug XB3. Fixed. Effect: drain.

**Found by** an independent test of the controllers' fixes, XB3.

**How it showed.** After the workstation had gone back, it said that the log "has a line that `perch patch` did not write".

**Cause.** The log had gained lines with the report, and the last release takes any line that it does not know for a node's entry.

**Fix.** Such a line is also the entry of a nameless node that is done. At any other stage, its site would count as unfinished.

**Tests.** `tests/cli/test_patch_promises.py`.

**Cost.** About 80 bytes for each such line.
