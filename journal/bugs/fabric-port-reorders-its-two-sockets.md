# A node could read an unhurried datagram and a hurried one in the wrong order

Bug WI2. Fixed. Effect: routing.

**Found by** CI, before any release had it. `UnhurriedPort.KeepsTheOrderOfArrivalThroughLongBacklogsOfEitherKind` failed 30 times of 30 under the sanitizers, and never without them.

**Cause.** The port merges its two sockets by the kernel's stamps, which are by the wall clock. It turned those into monotonic time by two readings, with the parsing of the batch between them.
So each batch was shifted by its own few microseconds, or by a whole preemption.

**Fix.** Both sockets' stamps go by one offset. It is replaced only when the wall clock, read between two readings of the other, shows that it was set.

**Test.** That one, which then passed 200 times of 200 under the sanitizers.

**Cost.** A few more readings of the clock in each round.
