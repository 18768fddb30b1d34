# An overloaded I/O node was said to have lost its switches, and its customers overloaded the others

Bug G451. Fixed. Effect: overload.

**Found by** a run of `scenarios/reflector-reboot.yaml` in which one of four I/O nodes had only half a core.

**How it showed.** Within 5 s of the load's start the leader logged `path_lost` for that node and five switches. It moved the node's 1,750 customers, the other three were then full too, and the site lost 73% of its packets.

**Cause.** Replies from a switch that bundles wait behind its data, for up to 750 ms. A node that had not read its socket was excused for 25 retries, which is 500 ms. A socket that overflowed excused a loss, but no silence.

**Fix.** Traffic that flows is evidence. If a frame has come from a switch in the last second, a node that is behind with its socket, or drops datagrams there, does not call that path slow or down (`io/underlay/switch_path.cc`).

**Test.** `tests/io/reachability_test.cc`: `ANodeThatIsFarBehindWithASwitchsTrafficHasNotLostThatSwitch` and `TrafficFromASwitchHidesNoFaultOfTheWayThere`.

**Cost.** A fault of only the way out is not found while the queue that holds the replies keeps overflowing. For plain VXLAN that is the control queue, which data does not fill. Each frame costs a test of whether any path is overdue.
