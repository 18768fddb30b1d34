# A host's key could speak as a process whose link was on trial, and have it taken for gone

Bug A24. Fixed. Effect: security.

**Found by** a developer or a reviewer; which was not recorded.

**How it showed.** By reading, and then in a test of one node. A bystander speaks to a gate as another host that the gate has never shared a term
with, and says that this process is gone. When the leader has the gate test its link to that host, the gate reports it gone, on which the leader starts it afresh.

**Cause.** Only an Assign tied a process to its address. A trial named processes too, and did not.

**Fix.** A trial does so as well, which also wipes what an impostor has said.

**Test.** `tests/node/trials_test.cc`

**Cost.** None known.
