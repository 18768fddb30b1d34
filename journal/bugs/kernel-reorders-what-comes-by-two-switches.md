# The kernel reorders the flows of a router that sends by two switches

Bug QK4. Open. Effect: routing.

**Found by** an independent tester.

**How it shows.** 123 to 208 of 4,800 packets come out of order within their flow. None does under `fast_path: udp`.

**Trigger.** No fault, under `tc`. A circuit has two `switches`, and one MAC address sends a flow by each, as over a bond to two leaves.

**Cause,** as read. `forward()` in `fib/fast_path.h` passes up to 100 packets a second up to the thread when `has_sender_moved()`, and goes on forwarding the packets behind them.

**Until it is fixed.** Have such a router send by one switch at a time, as an active-backup bond does, or use `fast_path: udp`.

**Test.** `tests/interop/test_kernel_reorders_what_comes_by_two_switches.py`.
