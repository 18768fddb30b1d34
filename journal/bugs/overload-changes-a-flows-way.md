# A flow can be reordered as its gate's overload begins and ends

Bug OV10. Open. Effect: overload.

**Found by** an independent reading of the manual, whose page on overload allows what the guarantees do not.

**Cause.** [An overloaded gate sends from one source port](../one-port-in-an-overload.md), so a flow changes its way through the underlay.

**Until it is fixed.** Give gates enough CPU, or let the kernel forward, which keeps its ports.

**Test.** `FlowPorts.AFlowKeepsItsWayThroughTheUnderlayAsAnOverloadBegins` in `tests/runtime/event_loop_test.cc` shows the change of port, and no underlay.
