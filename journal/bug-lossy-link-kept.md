# A link that loses packets or flaps is never given up, and the site is "healthy"

Bug O4, Q3. Open.

**How it showed.** 30% loss between gate and owner, or gate and switch, cost half the packets and reset sessions for as long as it lasted.

**Cause.** Only unbroken silence counts, and any one reply clears a path's record.

**Tried.** No fix has been tried yet.

**Test.** Expected to fail: `tests/sim/lossy_link_test.cc`: `LossyLink.BetweenGateAndOwnerIsGivenUp`,
`LossyLink.BetweenGateAndSwitchIsGivenUp`, `LossyLink.ThatFlapsBetweenGateAndSwitchIsGivenUp`; `tests/scenarios/test_known_bugs.py`:
`lossy-host`; `tests/interop/test_brief_promises.py`: `test_one_lossy_link_resets_no_session`,
`test_a_site_is_not_healthy_while_a_customer_loses_half_its_packets`.

**Until it is fixed.** Monitor loss on the nodes' links by other means, and drain a node whose link is bad.
