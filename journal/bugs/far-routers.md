# A path whose routers were all far away was never `up`

Bug H23. Fixed. Effect: status.

**Found by** a tester.

**How it showed.** With a round trip of 200 ms or more, a gate that lost its link to the switch kept its customers, which were called protected and lost every packet. A drain could move them to a node
that did not reach the switch. From 80 ms on, they were often shown without a standby.

**Cause.** Retries were counted every 10 ms whatever the distance, so each round was given up before its answer came.

**Fix.** The shortest of each router's last 16 round trips is known. The first retry waits for that of the nearest router, and `down` waits for it once more, so that still no node says `down` of a
dead switch while another says `up`. Nothing changes where some router is within 40 ms.

**Test.** `tests/sim/lossy_link_test.cc`: `FarRouters.*`.

**Cost.** Such a path is found lost only after about three round trips, which BFD must allow for. A round trip that grows at once by more than a quarter is believed after 16 answers, and one of over 1 s never.
