# An earlier tc filter that takes only some packets away from the fast path goes unseen

Bug PX8b. Open. Effect: status.

**Found by** the author of [the fix for a filter that takes all](bug-earlier-tc-filter.md), and confirmed by an independent test.

**How it shows.** A filter before Perch's passes the packets of one switch. All of those go through the node's one thread, which carries far fewer. `perch nodes` says `tc`, and the status is `healthy`.

**Cause.** The node takes its program to be in use if that has seen any datagram lately.

**Until it is fixed.** Give other ingress filters of the uplink a priority above `vxlan_port`, or let them end in `continue`.

**Test.** `tests/interop/test_earlier_tc_filter.py`.
