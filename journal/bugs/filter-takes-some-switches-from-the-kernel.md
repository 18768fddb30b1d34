# An earlier tc filter that takes only some packets away from the fast path went unseen

Bug PX8b, PX8c. Fixed. Effect: status.

**Found by** the author of [the fix for a filter that takes all](earlier-tc-filter.md), and confirmed by an independent test.

**How it showed.** A filter before Perch's passed the packets of one switch. All of those went through the node's one thread, which carries far fewer. `perch nodes` said `tc`, and the status was `healthy`.

**Cause.** The node took its program to be in use if that had seen any datagram lately.

**Fix.** The tc program notes when it last left a datagram of each switch, source port and VNI to the socket. A packet that it forwards pays nothing for that. The node checks one datagram of each batch against these times.
If the program has passed up none of its kind for 4 s, and the device has an earlier filter, the node moves the program to tcx. If it cannot, the status has `fast_path_lost`.

**Options.** Counts of datagrams at the hook and at the socket differ anyway, by fragments, segments and drops. A flag for each sender would be wrong while a full socket drains.

PX8c. At first the times were by switch and VNI alone. A filter that took a circuit's data but not its BGP or ARP then went unseen, with 200 of 200 packets at the socket.

**Not seen.** A filter that takes only some packets of one flow, or some flows of a switch that sends all from one port, while others of these are left to the socket. The branch for kernels without tcx has not been run on one.

**Test.** `tests/interop/test_earlier_tc_filter.py`.
