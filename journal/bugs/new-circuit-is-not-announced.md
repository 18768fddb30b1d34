# A circuit that was added to a running customer was never announced

Bug B49. Fixed. Effect: routing.

**Found by** a tester.

**How it showed.** An office of plain hosts passed from one running customer to another, or was put back after its gate had moved. It was dark for 19 to 46 s after `perch apply --wait`, until the hosts' ARP entries ran out.

**Cause.** A sandbox announced its addresses only at a restart and behind a new gate. The hosts kept the former MAC, or the switch the former gate.

**Fix.** A config that adds a circuit, or changes a circuit's addresses or switches, is announced as a new gate is.

**Test.** `tests/forwarding/neighbours_test.cc`: `ANewCircuitAddressOrSwitchIsAnnounced`.

**Cost.** It announced all of the customer's circuits, which was [B54](new-circuit-announces-all.md). An earlier build that replays such a change diverges, and copies afresh.
