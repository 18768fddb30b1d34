# An I/O node that is missing from a switch's flood list passes the test of paths

Bug Z34. Open. Effect: status.

**Found by** a tester.

**How it showed.** A switch flooded only to the gate, which was then drained with no loss. When the router next asked for the sandbox's MAC address, its request reached only
the old gate. All its packets were lost, its session reset, and the site was called healthy.

**Cause.** The reply to a probe is unicast to an address that the switch has just learned from that probe, so no probe is ever flooded. A node that is not the gate drops what is flooded to it.

**Tried.** A test of flooding was built, in about 60 lines, and undone. Five times a second each node sent a router a probe that asked for the reply at an address from which no frame ever comes,
so that the switch had to flood it. Nodes reported whether they heard any such reply, and the leader counted a path as lost if one node heard none while another did.
With Linux's VXLAN for the switch, the test below passed, and the tester's drain was blocked with "cannot reach switch". But:

- **It refused a safe network.** A switch that sends broadcasts to every node, and unknown unicast to one, had its other node barred and the site called degraded. Without the change that move is made, and nothing is wrong.
- **It left the black hole** behind a switch that floods no unknown unicast, and where only one VNI's list lacks the node. Both moves were made, and the site was called healthy. Lists are kept by VNI, and only a few VNIs of a switch are probed.
- **It broke other promises.** A router got 25 probes a second, not the 20 that its policer must allow for, which two tests in `tests/io/reachability_test.cc` hold. One test of `tests/sim/lossy_link_test.cc` went over its limit too.

An ARP reply is unicast, so a probe can test only the flooding of unknown unicast, and that is not what a router's request needs.

Two other ways were argued and not built. Other nodes could pass broadcasts on to the gate, but after a drain the only node in the list is off. And the sandbox's
announcements cannot stand in for answers, as a new or restarted host makes no entry from them.

**Test.** Expected to fail: `tests/interop/test_paths.py`: `test_no_gate_moves_to_a_node_that_its_broadcasts_do_not_reach`.

**Cost.** None known.

**Until it is fixed.** After `perch add-node`, put the new I/O node into every switch's flood list before you start it.
