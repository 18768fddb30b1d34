# For a narrow path, `perch trace` shows the configured MTU, and the status advises a tagged circuit the `mtu` that it already has

Bug CT11. Fixed. Effect: status.

**Found by** an independent test of the circuits, CT11.

**How it showed.** On a narrow path the trace gave the configured MTU, and the status advised an `mtu` that was 4 bytes too large.

**Cause.** The trace notes the circuit's MTU, and the advice leaves out the tags.

**Fix.** The trace notes the MTU that forwarding uses, and the status says to subtract the tags.

**Test.** `tests/forwarding/narrow_trace_test.cc`; `tests/interop/test_narrow_path_is_told_wrongly.py`.

**Cost.** None.
