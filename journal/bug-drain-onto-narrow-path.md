# A drain moves customers onto a narrow or untested path, and says "safe to switch off"

Bug K6, N4. Open.

**How it showed.** The status already reported `path_mtu` for an I/O node. A drain chose it all the same; full-size packets were lost and a
session was reset. A switch with no router in the config is never tested at all.

**Cause.** Placement looks at lost paths and never at narrow ones, and open TCP connections keep their MSS.

**Tried.** No fix has been tried yet.

**Test.** Expected to fail: `tests/sim/narrow_gate_test.cc`: `NarrowGate.IsNotGivenSessionsThatItWouldReset`,
`NarrowGate.IsNotPreferredToASoundOne`; `tests/interop/test_drain_onto_a_bad_path.py`:
`test_sessions_outlive_a_move_to_a_gate_whose_path_is_known_to_be_narrow`,
`test_hosts_are_not_cut_off_by_a_move_to_a_gate_that_cannot_reach_their_switch`; `tests/interop/test_drain_targets.py`:
`test_a_drain_sends_nobody_to_an_io_node_whose_mtu_is_known_to_be_too_small`.

**Until it is fixed.** Mend every `path_mtu` problem before you drain an I/O node, and name a neighbour or next hop behind every switch.
