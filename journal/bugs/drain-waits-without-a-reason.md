# A drain whose only target reports light loss stands still for 15 s with no reason

Bug ZA4. Fixed. Effect: drain.

**Found by** an independent test of [the fix for LK6](drain-onto-a-path-known-as-lossy.md), ZA4.

**How it showed.** The other I/O node lost 5% toward a switch. `perch drain` was `blocked` only after 15 s, and then named no path.

**Cause.** The move waited for the leader's verdict on that path, and a drain named only what blocked it.

**Fix.** For an operator's drain, a node that calls its own path lossy or flapping is no target while the gate's path is clean. The drain takes another node, or is
`blocked` at once with the node and the switch, and its dry run says the same. A patch and a node that is stopping still wait, and so does any drain for a path
that is only doubtful. The drain then lists what it waits for.

**Test.** `DrainBesideAnUnconfirmedLoss` in `tests/sim/dead_link_test.cc`, and `tests/interop/test_drain_waits_without_a_reason.py`.

**Cost.** Just after a spell of loss, `perch drain` can exit 1 where it used to wait. The drain goes on, and ends once the path is clean.
