# A patch by rack went on while the nodes that it had patched crashed

Bug OP1. Fixed. Effect: drain.

**Found by** an independent test of the operator's tools, OP1.

**How it showed.** The first rack's host crashed twice after its patch. All other racks were patched, and the patch reported success.

**Cause.** Nodes that are yet to be patched may fail without stopping it, and none was ever taken off that list.

**Fix.** A node leaves the list as it returns from its command.

**Tests.** `tests/cli/test_patch_promises.py`; `tests/interop/test_bad_build_by_rack.py`.

**Cost.** None.
