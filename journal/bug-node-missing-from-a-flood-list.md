# An I/O node that is missing from a switch's flood list passes the test of paths

Bug Z34. Open.

**Found by** a tester.

**How it showed.** A switch flooded only to the gate, which was then drained with no loss. When the router next asked for the sandbox's MAC address, its request reached only
the old gate. All its packets were lost, its session reset, and the site was called healthy.

**Cause.** The reply to a probe is unicast to an address that the switch has just learned from that probe, so no probe is ever flooded. A node that is not the gate drops what is flooded to it.

**Tried.** Nothing was built; two ways were argued. A probe could name an address that the switch has not learned, so that the reply is flooded. But a switch that suppresses unknown unicast, or
inspects ARP, would then fail a test although it floods broadcasts well, and every node would get every node's replies. Or the other nodes could pass broadcasts on to the gate, which would have to tell them from the
copies that it has had. That fails again when the only nodes in the list are down. Either is a new protocol.

**Test.** Expected to fail: `tests/interop/test_paths.py`: `test_no_gate_moves_to_a_node_that_its_broadcasts_do_not_reach`.

**Cost.** None known.

**Until it is fixed.** After `perch add-node`, put the new I/O node into every switch's flood list before you start it.
