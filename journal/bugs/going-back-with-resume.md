# A resumed patch left nodes on another build than it named

Bug OP7. Fixed. Effect: drain.

**Found by** an independent test of the operator's tools, OP7.

**How it showed.** Half an upgrade was taken back with `--to` and `--resume`. It said "all 4 nodes are patched", and two still ran the new build.

**Cause.** The build was checked only as a node returned, and the log had these as done.

**Fix.** With `--to`, a node that is done and has another build is patched again. A resume with another command stays allowed, as that is how a faulty command is mended.

**Tests.** `tests/cli/test_patch_promises.py`; `tests/interop/test_going_back_with_resume.py`.

**Cost.** None.
