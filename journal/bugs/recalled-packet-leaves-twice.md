# A packet to a new host could leave twice if the network between nodes reordered datagrams

Bug B41. Fixed. Effect: routing.

**Found by** a developer.

**How it showed.** In virtual time, with 4 ms of jitter at the hosts and each packet for a host that was not yet resolved, 963 of 252,681 packets were delivered twice.

**Cause.** A refusal has the gate recall that frame and all later ones, which the host as a rule has refused too. But a later frame that overtook it may have been kept to wait for its neighbour.
It then waited twice, and the gate barred the sequels only of frames that it had reclaimed.

**Fix.** It bars those of all frames that it has recalled too. In the same runs no packet came twice, and no more were lost.
Nor did any of 331,829 with moves and promotions on top of that jitter.

**Test.** tests/io/parking_test.cc (of 0.2.1): `NoSequelLeavesOfAWholeFrameThatHasBeenRecalled`.

**Cost.** Up to 2 kB at the gate for a customer that has had recalls, which each of its sequels searches.
