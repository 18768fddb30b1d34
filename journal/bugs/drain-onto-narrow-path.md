# A drain moved customers onto a narrow or untested path, and said "safe to switch off"

Bug K6, N4. Fixed. Effect: status.

**Found by** a review from outside, at d166386.

**How it showed.** The status already reported `path_mtu` for an I/O node. A drain chose it all the same; full-size packets were lost and a
session was reset. A switch with no router in the config was never tested at all.

**Cause.** Placement looked at lost paths and never at narrow ones, and only routers that the config named were probed.

**Fix.** No planned move takes a customer to a node whose path is narrower than it needs and than its gate's, or lossy where its gate's is
not (`controller/site/better_paths.h`). The drain and its dry run say `blocked`, and why. A node that has just started gets no customer
until it has measured its paths. A narrow standby is the last choice, and is no protection. Nodes report the hosts whose ARP or neighbour
discovery they see behind a switch that has too few witnesses, and the leader has all nodes probe them.

**Test.** `tests/sim/narrow_gate_test.cc`: `NarrowGate.*`; `tests/controller/switches_test.cc`:
`AHostThatNodesHaveHeardIsProbedIfItIsOnTheCustomersCircuit`; `tests/interop/test_drain_onto_a_bad_path.py`;
`tests/interop/test_drain_targets.py`: `test_a_drain_sends_nobody_to_an_io_node_whose_mtu_is_known_to_be_too_small`.

**Cost.** Such drains are now blocked. A new I/O node waits about 30 ms for its first customer, or some seconds if its path is narrow or the
routers ignore padded probes. Customers' hosts may get probes.
