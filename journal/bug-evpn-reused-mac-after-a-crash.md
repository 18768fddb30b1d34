# Behind EVPN, a new customer with a deleted one's MAC address is dark while a lost gate's routes linger

Bug KN24. Fixed. Effect: outage.

**Found by** a reading of the project's own records, KN24.

**How it showed.** With FRR as the leaf. A gate hung, its customer failed over and was deleted, and a new one got the same MAC address. It was `serving`, but answered no ping for the 15 s of the test.

**Cause.** [The mobility sequence](../docs/evpn.md) is the customer's epoch, which starts again, so the lost gate's routes win.

**Fix.** A gate [starts above every route](bug-evpn-conflict-outlasts-the-move.md) that it has heard for the address.

**Test.** `tests/node/evpn_test.cc`: `AGateStartsAboveTheRoutesThatOthersHaveForItsSandbox`; `tests/interop/test_evpn_reused_mac_after_a_crash.py`.

**Cost.** None of its own.
