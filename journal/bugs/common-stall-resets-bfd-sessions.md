# A short stall of all hosts resets sessions that have BFD, whatever their hold time

Bug PF4. Fixed. Effect: routing.

**Found by** an independent check of the promises, PF4.

**How it showed.** All hosts were paused for 1.5 s. Sessions with BFD were reset, though [the guarantees](../../docs/guarantees.md) go by the hold time alone. Those without BFD stayed.

**Cause.** Only the owner sends BFD, and the stall is longer than the detection time. A gate can have the routers' BFD wait (`io/handover/bfd_grace.h`), but does so only if it has lost owner and standby.

**Fix.** [BFD runs at the gate](../bfd-at-the-gate.md), under its lease.

**Test.** `tests/interop/test_stall_is_blamed_on_the_path.py`; `tests/sim/gate_bfd_test.cc`: `OutlastsAStallOfAllHosts`.
