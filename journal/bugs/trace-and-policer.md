# `perch trace` says "policer: pass" and "forwarded" while the policer drops over 99% of such packets

Bug OP9. Fixed. Effect: status.

**Found by** an independent test of the operator's tools, OP9.

**How it showed.** A policer dropped over 99% of a circuit's packets, and none of 20 traces blamed it.

**Cause.** The trace asks the owner's meters, which see no packet that the gate forwards.

**Fix.** For a customer with policers the leader also asks the gate for its buckets, and has the owner trace again with those that are not full.

**Test.** `tests/sim/traced_policer_test.cc`, and `tests/interop/test_trace_and_policer.py`.

**Cost.** Up to two more round trips. If the gate is silent for 3 s, or either node runs the last release, the trace has only the owner's buckets.
