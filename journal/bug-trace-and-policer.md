# `perch trace` says "policer: pass" and "forwarded" while the policer drops over 99% of such packets

Bug OP9. Open. Effect: status.

**Found by** an independent test of the operator's tools, OP9.

**How it showed.** A policer dropped over 99% of a circuit's packets, and none of 20 traces blamed it.

**Cause.** The trace asks the owner's meters, which see no packet that the gate forwards.

**Until it is fixed.** Go by the drops in `perch show circuits`.

**Test.** `tests/interop/test_trace_and_policer.py`. No fix has been tried.
