# A gate's planned move reordered packets as the kernel took over

Bug SX14. Fixed. Effect: drain.

**Found by** an independent stress test: three of 4,084 moves reordered six packets in all.

**How it showed.** One flow, in bursts of 64, crossed 60 moves of its gate under tc, and went backward 39 times. Under XDP the receiver's socket has one packet in a thousand out of order with no move at all, also in release 0.2.1.
That happens in the receiver's own kernel: on the link to it, 25,000 packets were all in order while the socket had four that were not. So the test for XDP reads the link.

**Cause.** A new gate forwards in its own thread until the old one relays no more, and then allowed the kernel to. Frames that had come since the thread last read its socket were overtaken. And one burst of 33 frames that left the thread behind for a round had the kernel take over at once.

**Fix.** The kernel takes over flow by flow. It goes on passing a flow's packets up until the thread has said that the last of them has left. Flows share 32 dates by their hash.
That alone left 15 of the 39. The rest went once a busy customer had to put the thread 10 ms behind before it loses its order.
Asking the socket just before would only have narrowed the race, and one date for a whole customer would never let a busy one through.

**Test.** `TablePath.LetsTheKernelOvertakeNoFrameThatItHasPassedUp`, `test_the_kernel_takes_over_from_a_new_gates_thread_in_order`, and `test_xdp_keeps_the_order_on_the_wire`.

**Cost.** 264 bytes for each customer. A flow stays with the thread until it pauses for 0.1 ms and a round. A customer that is too much for the thread waits up to 10 ms before the kernel takes it.
