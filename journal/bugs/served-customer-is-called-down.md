# A customer whose gate and owner are cut off from the controllers forwards and routes, but is shown as `down`, and so is the site

Bug GT9. Fixed. Effect: status.

**Found by** an independent test of the gates, GT9.

**How it showed.** With a gate and an owner cut off from the controllers, no packet was lost, but the status said that the site
was down.

**Cause.** Whatever was not known to be served was shown as `down`.

**Tried.** Letting the shadow or the standby vouch was argued. They know that the two run, but not that the two hear each other.

**Fix.** A customer is `unknown` if the leader hears neither its gate nor its owner, while other nodes hear both. The problem is `out_of_reach`, also if it hears no node at all, and `perch status` and the page call the site `unknown` unless another customer is down.

**Test.** `OnRecord.ACustomerWhoseGateAndOwnerOnlyTheControllersMissIsNotCalledDown`, `LeaderThatHearsNoNode.*`, and `tests/interop/test_served_customer_is_called_down.py`.

**Cost.** A new state in the API, whose `verdict` [stays `down`](dead-site-passes-monitors.md). `perch status` still exits 1, and the alert still fires, as the customer may be down.
