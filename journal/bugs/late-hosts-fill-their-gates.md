# Hosts that are short of CPU fill their gates' cores too

Bug G590. Fixed. Effect: overload.

**Found by** a profile of `fleet-on-one-machine`, whose 24 I/O nodes took 8.3 cores before there was any traffic.

**Cause.** A gate doubted a host at each busy notice, and heard it again at its next round. Both times it visited each of that host's customers, to start or end a stand-in.
That cost the gate more than the round had cost the host, so a shortage of CPU fed on itself. The stand-in was there for data packets, which the gate's table now forwards.

**Fix.** Where gates forward, a busy host counts as heard, as a busy gate always has for its hosts. A host that has stalled still wakes the customers that have BFD:
the first try left that out, and three tests of [Z20](starved-member-costs-bfd.md) lost their sessions. The I/O nodes then took 3.3 cores, in one run and with fewer sites started.

**What it costs.** The few packets that the table cannot decide wait for a busy owner. An owner that dies while it is busy is doubted 80 ms later.

**Test.** `AnOwnerThatIsLateAgainAndAgainMakesNoWorkForItsGate` in `tests/sim/starved_member_test.cc`.
