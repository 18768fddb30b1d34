# A link that lost packets or flapped was never given up, and the site was "healthy"

Bug O4, Q3. Fixed. Effect: outage.

**Found by** a review from outside, at d166386.

**How it showed.** 30% loss between gate and owner, or gate and switch, cost half the packets and reset sessions for as long as it lasted.
Heavier loss was reported as a narrow MTU.

**Cause.** Only unbroken silence counted, and any one reply cleared a path's record.

**Fix.** Nodes [measure loss](../../docs/paths.md#loss): between nodes by gaps in the sequence numbers, toward a switch by probes that stay
unanswered when later ones are answered. Lateness and a node's own overflows do not count. A gate with a lossy or flapping uplink hands over
to a standby whose path is clean, with no controller. For a link between nodes the leader moves the gate to the standby, or the owner to the
shadow, whichever has a clean link. Nobody moves when all paths are alike. The status has a problem `path_lossy`, and there is an alert. On
a lossy path the search for the MTU needs 60 losses in a row, not 10.

A standby whose link to the gate flaps is replaced, and so is a shadow that is cut from its owner three times in quick succession.

**Test.** `tests/sim/lossy_link_test.cc`: `SlowlyFlappingLink.*`, `LossyLink.*`; `tests/io/reachability_test.cc`:
`FivePercentLossEachWayIsFoundAndThenChangesNothingInAnHour`, `RepliesThatAreLateOrThatThisNodeDropsMakeNoPathLossy`,
`HeavyLossIsNotTakenForALimit`; `tests/scenarios/test_steps.py`: `test_a_host_that_loses_packets_is_given_up`;
`tests/interop/test_brief_promises.py`: `test_one_lossy_link_resets_no_session`,
`test_a_site_is_not_healthy_while_a_customer_loses_half_its_packets`; the simulator's `lossy_link` and `flapping_link`.

**Cost.** Every router that answers is probed every 50 ms, not one of them: four times the probes for a customers' switch. The fabric's
sequence numbers step by two, and reports and the signals between gates have new fields. A mended link counts as lossy for 8 to 12 s more.
Loss of up to 2% is not acted on.
For BFD that could fall first, see [U11](heavy-loss-outruns-bfd.md).
While probes are being lost a router gets 100 a second from each I/O node, which its policer of ARP must allow.
