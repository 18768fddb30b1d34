# Hosts that were heard again for a few seconds started the gate's 108 s afresh

Bug GT5. Fixed. Effect: routing.

**Found by** an independent test of the gates, GT5.

**How it showed.** Both hosts were cut off, and a router stopped for good. The hosts were back from 58 s to 65 s. That router's route forwarded until 173 s.

**Cause.** The gate forgot its deadline on hearing the owner, though the owner had only begun to relearn the routes. It dated the next silence as a new fault.

**Fix.** The table stream already says when the owner is relearning. Until it has finished, a new deadline is no later than the last one.
Marking the whole term as recovering was not built: every brief silence would then have changed the customer's state and the date of its next fault.

**Test.** `GateWhoseHostsReturnBriefly` in `tests/ownership/lease_test.cc`, and `tests/interop/test_brief_return_restarts_the_108_s.py`.

**Cost.** The routes that were sent again in those seconds end with the others, unless a host is back by then.
