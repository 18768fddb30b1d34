# A gate whose kernel has no route to a switch hands over too late or not at all, and a protected customer's sessions reset

Bug OS1. Fixed. Effect: routing.

**Found by** an independent test of the kernel's and etcd's faults, OS1.

**How it showed.** The gate's machine lost its route to a switch. BFD fell before the gate moved, and in user space it often did
not move at all.

**Cause.** `UdpSocket::send` counts every error as an overflow, and an overflow excuses all of the node's paths.

**Fix.** Only a send that fails for lack of room is an overflow. Any other is a probe that gets no answer, and counts against its own path alone.

**Test.** `tests/runtime/event_loop_test.cc`: `ADatagramThatHasNoWayToGoIsNoOverflow`; `tests/interop/test_gate_without_a_route.py`.

**Cost.** None.
