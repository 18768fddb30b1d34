# On hosts that are very short of CPU, one crash restarts the sessions of customers that are shown as unprotected

Bug I2. Fixed. Effect: overload.

**Found by** a developer, with the project's own tests and scenarios.

**How it showed.** In `tests/scenarios/files/slow-hosts.yaml` every host runs 5% of the time under heavy churn, and one is killed. In most runs,
1 to 10 of its 10 customers restarted their sessions on their shadows.

**Cause.** The hosts are offered more churn than they can take, and routes are up to 27 s late. An owner that is never idle soon uses up the 2 s for which its routing may wait
([O13](slow-shadow-holds-routing.md)), and its shadow is over 250 ms late with its acknowledgements. So the owner goes on alone, as rule 5 says. Nearly all customers are shown as unprotected
from seconds before the crash, and promise 4 allows their restart. But no one failure should reset a session, and here one crash does.

That was checked. The lab used to excuse any reset at a crash if a node was slow too, and now convicts one of a customer that the API had called protected. In seven runs with fresh seeds, with the hosts stopped for 85 to 95% of the time, there
were 240 resets, and none was of such a customer. The restarts were graceful: routes were stale for 20.4 s at most, and none was wrong at the end. In two of those runs each route that the reflectors swept was looked up. All 8,692 had been withdrawn by their own router, and
their return was still waiting to be read.

The API's word can be up to 0.9 s old, though, which is [Z27](protection-is-lost-before-the-leader-hears.md). So beside a slow node the lab convicts only after a second of "protected"; those seven runs did without that allowance.

**Tried.** First, to hold the segments for 2 s and not 250 ms. One run in two still reset sessions. No bound would do. A shadow can be slower than its owner by any factor, so either the owner leaves it behind in the end, or the shadow sets the pace
of routing without limit, which was O13. To acknowledge a batch on receipt would only move the queue to the shadow, which must replay it before it can serve, and would let a stand-in forward by routes that peers have seen changed.

**Fix.** That proof was about one shadow that is slower than its owner. These hosts are all alike, and shadows fell behind only because each host began new work before
it had replayed the old. See [replay before new work](../replay-before-new-work.md). An owner still leaves a lone slow shadow behind, by rule 5.

**Test.** `tests/twins/twins_test.cc`: `ACrashAmongSlowHostsResetsNoSession`; `tests/scenarios/test_known_bugs.py`: `slow-hosts`. See also `tests/scenarios/test_steps.py`: `test_a_crash_among_slow_hosts_restarts_only_unprotected_customers`; `tests/lab/judge_test.cc`: `ASlowHostExcusesNoResetAtTheCrashOfAProtectedCustomer`.
