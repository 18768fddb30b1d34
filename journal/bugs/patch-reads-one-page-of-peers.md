# A patch took a hub's silent router for one that chose its reset

Bug OP4. Fixed. Effect: drain.

**Found by** an independent test of the operator's tools, OP4.

**How it showed.** The last of 521 neighbours fell silent, and the patch went on.

**Cause.** It read only the first page of the peers.

**Fix.** It follows `next`, in the history too.

**Tests.** `tests/cli/test_patch_promises.py`; `tests/interop/test_patch_and_a_hub.py`.

**Cost.** None.
