# A gate's stall is missing from `perch incidents`, though a customer lost all its packets

Bug QK2. Open. Effect: status.

**Found by** an independent tester.

**How it shows.** Packets are lost for 1.8 s, and `perch incidents` says that no fault that a customer felt is on record. A stall of over 3 s is recorded, and so is this one under `fast_path: udp`.

**Trigger.** The thread of a gate with a kernel program gets no CPU for 2.5 s. The kernel does not forward that customer, as the site has `forwarding: host` or a capture runs.

**Cause,** as read. `IoNode::note_stall()` takes all customers as served for as long as the deputy has asked for leases, if the node has a program at all. It does not ask whether the kernel may forward each.

**Until it is fixed.** Give I/O nodes cores of their own. For a customer that the kernel does not forward, do not take an empty record to rule out an outage of under 3 s.

**Test.** `tests/interop/test_outage_of_a_starved_gate_is_no_incident.py`.
