# A patch overlooked session resets

Bug OP3. Fixed. Effect: drain.

**Found by** an independent test of the operator's tools, OP3.

**How it showed.** After a circuit was disabled and enabled, or a customer lost both hosts, sessions were reset and the patch said "other session resets: none".

**Cause.** It waited for a customer's figure of resets to pass its highest. That figure falls when a neighbour goes, and is zero after a start from config.

**Fix.** Resets are counted in the sandbox's history, with `state_lost` as one for each session. The history is read when the figure changes
either way, or the leader has such an event. A figure that never falls was rejected: it would not outlast the sandbox, and the nodes of an
upgrade, which is when it matters most, would not report it.

**Tests.** `tests/cli/test_patch_promises.py`; `tests/interop/test_patch_misses_resets.py`.

**Cost.** One more request to the leader twice a second.
