# With owner and shadow lost together, packets were dropped while the replacement rebuilt

Bug Q5. Fixed. Effect: outage.

**Found by** a review from outside, at d166386.

**How it showed.** For 19 s with one slow router, and about 1.5 s with 50 routes. The brief has the last routes keep forwarding.

**Cause.** No forwarding table outlived both hosts.

**Fix.** A third host keeps a reserve: a copy that follows the journal, and is no part of any term. If both members are lost, the
leader makes that host the replacement. To the rules of ownership it starts from config, but in place of an empty sandbox it restarts the reserve, as a
shadow that is behind would. It does so only if the reserve has the very config that it was assigned, and was in step until 1 s before the fault.
What is left is [T14](no-reserve-drops-packets.md), when there is no reserve, and [T16](gap-before-the-replacement.md), the seconds until the replacement starts.

Two earlier attempts made the third copy an ordinary learner, like the target of a move. The second passed the test below, and broke 26 others. The
planner took the copy for a seat: it counted it as memory in use, preferred its host, and so spread seats worse and found less room. Repairs turned to it
at once, and so reset the sessions of hosts that had only stalled. Hence a reserve is known to the leader only by name, and is used only where an empty sandbox
would have been. A snapshot every few seconds would cost less, but would announce again routes that had been withdrawn.

**Test.** `tests/interop/test_brief_promises.py`: `test_the_last_routes_keep_forwarding_while_a_replacement_rebuilds`; `tests/sim/lost_hosts_test.cc`:
`LostHosts.LeaveTheLastRoutesForwarding` and its variants, `LeaveNoRoutesThatWereStaleLongBefore`, `LeaveNoRoutesOfOlderConfig`.

**Cost.** Where there is room, half as much memory, journal traffic and replay again. A reserve is as a rule copied anew after each change of term, once the site's
moves are over. Like a shadow that is behind, it can forward by (and until [H20](old-copy-announces-withdrawn-routes.md), announce again) a route that was withdrawn just before
the fault, until that router is back: 3 s before if its link was cut, as its stream takes 2 s to close, and 2 s more if it lagged. A third host has each customer's BGP
passwords, until 80 s after a deletion. The leader has a new order, and a host's report a new field.
