# Behind EVPN, a new customer with a deleted one's MAC address is dark while a lost gate's routes linger

Bug KN24. Fixed. Effect: outage.

**Found by** a reading of the project's own records, KN24.

**How it showed.** With FRR as the leaf. A gate hung, its customer failed over and was deleted, and a new one got the same MAC address. It was `serving`, but answered no ping for the 15 s of the test.

**Cause.** [The mobility sequence](../../docs/evpn.md) is the customer's epoch, which starts again, so the lost gate's routes win.

**Fix.** A gate [starts above every route](evpn-conflict-outlasts-the-move.md) that it has heard for the address.

The same record named two more faults. A customer's loop lasted until the gate was moved, which that fix also ends. And a new leader forgot how often an address had moved, so drains
could get it frozen. A customer's I/O nodes now keep those times for the next leader.

**Test.** `tests/sim/mac_moves_test.cc`: `ANewLeaderGoesOnCountingTheMovesOfAMac`; `tests/node/evpn_test.cc`: `AGateStartsAboveTheRoutesThatOthersHaveForItsSandbox`; `tests/interop/test_evpn_reused_mac_after_a_crash.py`.

**Cost.** One new field each in an I/O node's orders and in its first report to a leader.
