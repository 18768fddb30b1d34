# With three racks and two I/O nodes, the loss of one rack reset BFD sessions

Bug A48. Fixed. Effect: routing.

**Found by** a tester.

**How it showed.** In the site of docs/installing.md, owners sat in the rack of their standby. That rack was unplugged,
and the leader or etcd's leader with it. The shadow took over only after the election, and BFD at 3 x 300 ms had fallen.

**Cause.** With owner and standby lost, the gate has nobody to ask for a pledge, and only the leader can give the shadow
the customer. The gate held the pledge in advance only if their rack had most of the controllers.

**Fix.** It also holds it if that rack has any controller, unless gate and shadow share a rack. No rule of ownership
changes, as a gate may ask for a pledge at any time. To keep owners out of the standby's rack instead would have put
them all into the third.

**Test.** `tests/sim/two_members_lost_test.cc`: `TheLossOfOneRackResetsNothing`, for each rack and each place of the
leader.

**Cost.** For such a customer, the loss of its gate and its shadow together, which takes faults in two racks, waits for
their restart or a fence ([Q2](gate-and-host-lost.md)). With an I/O node in each of three racks, neither applies.
