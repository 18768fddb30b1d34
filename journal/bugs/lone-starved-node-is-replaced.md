# A gate that alone is short of CPU is replaced, if its customer has BFD

Bug Z62. Limit. Effect: overload.

**Found by** a review.

**How it showed.** The guarantees had said that a node which is only short of CPU is not replaced, and [Z20's fix](starved-member-costs-bfd.md) added an exception. In the simulator, a gate or an owner that is kept from its core for 700 ms loses a customer with BFD at 3 x 100 ms to its standby or shadow. No session is reset, but it costs a new term, and for an owner a new copy.

**Cause.** Only the gate and the owner can send the customer's BFD packets. If one does not run for BFD's whole time, either another node takes its place or BFD falls, and its peers cannot know beforehand whether it will run again in time. So the two promises cannot both hold.

**Tried.** Waiting for such a node, which is what Perch did before. That cost the sessions (Z20), which is worse.

**Narrowed.** Since [BFD runs at the gate](../bfd-at-the-gate.md), an owner is waited for, and so is a gate whose kernel can answer all its sessions.

**Test.** Expected to fail: `tests/sim/starved_member_test.cc`: `StarvedAlone.IsNotReplaced`.

**Cost.** None.

**What to do.** Give each node a core of its own. Customers without BFD are not affected, and slower BFD waits longer.
