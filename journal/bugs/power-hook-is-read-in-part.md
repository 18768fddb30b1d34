# A power hook that said `off`, and later more, fenced a node

Bug DU7. Fixed. Effect: isolation.

**Found by** an independent test of durability and the operator's tools, DU7.

**How it showed.** A hook that printed `off`, 300 spaces and `on` was taken to say `off`.

**Cause.** Only the first 256 bytes of its output were read.

**Fix.** Up to 4 kB are read, and output that fills those is no answer.

**Cost.** None.

**Test.** `PowerHook.AllOfItsOutputCounts` in `tests/daemon/power_hook_test.cc`.
