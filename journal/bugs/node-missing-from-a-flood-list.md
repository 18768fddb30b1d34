# An I/O node that is missing from a switch's flood list passed the test of paths

Bug Z34. Fixed. Effect: status.

**Found by** a tester.

**How it showed.** A switch flooded only to the gate, which was then drained with no loss. When the router next asked for the sandbox's MAC address, its request reached only
the old gate. All its packets were lost, its session reset, and the site was called healthy.

**Cause.** The reply to a probe is unicast to an address that the switch has just learned from that probe, so no probe is ever flooded. A node that is not the gate drops what is flooded to it.

**Tried.** A first test of flooding was built, in about 60 lines, and undone. Five times a second each node sent a router a probe that asked for the reply at an address from which no frame ever comes,
so that the switch had to flood it. Nodes reported whether they heard any such reply, and the leader counted a path as lost if one node heard none while another did.
With Linux's VXLAN for the switch, the test below passed, and the tester's drain was blocked with "cannot reach switch". But:

- **It refused a safe network.** A switch that sends broadcasts to every node, and unknown unicast to one, had its other node barred and the site called degraded. Without the change that move is made, and nothing is wrong.
- **It left the black hole** behind a switch that floods no unknown unicast, and where only one VNI's list lacks the node. Both moves were made, and the site was called healthy. Lists are kept by VNI, and only a few VNIs of a switch are probed.
- **It broke other promises.** A router got 25 probes a second, not the 20 that its policer must allow for, which two tests in `tests/io/reachability_test.cc` hold. One test of `tests/sim/lossy_link_test.cc` went over its limit too.

We concluded that a probe can test only unknown unicast. That was wrong: Linux replies to whatever hardware address the request names, the broadcast address too.

Two other ways were argued and not built. Other nodes could pass broadcasts on to the gate, but after a drain the only node in the list is off. And the sandbox's
announcements cannot stand in for answers, as a new or restarted host makes no entry from them.

Comparing the broadcasts that nodes happen to hear was argued too. A quiet circuit sends none, so a new node is never found, and one lost frame would accuse a node until the next.

**Fix.** The same probe, with each fault of the first attempt answered (`controller/site/flood_lists.h`):

- A circuit in doubt, and a switch that floods no unknown unicast, are asked for a broadcast reply too. Either kind clears a node.
- The leader goes round every circuit with a known router.
- One node asks and all listen, at about 64 probes a second for the whole site.

A node that misses four rounds in a row, on a sound path and while another hears them, is `not_in_flood_list`, and is avoided like one that has lost the path.

The first run accused every node but the asker. The frame's source was written from its ARP sender, so the switch had learned the address that was to stay unknown.

**Test.** `tests/interop/test_switch_faults.py` has the three networks above; `tests/interop/test_paths.py`: `test_no_gate_moves_to_a_node_that_its_broadcasts_do_not_reach`; `tests/sim/flood_lists_test.cc`.

**Cost.** A router gets up to 4 more requests a second, or 8 while in doubt, and its switch learns one more MAC address. One circuit among 75,000 waits up to 20 minutes for its turn.
A list that lacks every node looks like a router that ignores these probes. A router may refuse to reply by broadcast (RFC 1812, 3.3.2), and then unknown unicast decides. A new leader has to find each fault again.
