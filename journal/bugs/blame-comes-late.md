# A customer that crashes its hosts kills two more if they are slow to come back

Bug W1. Fixed. Effect: outage.

**Found by** a developer, with the project's own tests and scenarios.

**How it showed.** On an overloaded machine `test_a_customer_that_kills_hosts_kills_only_two` lost four hosts.

**Cause.** A host named the culprit only once it had started again. The leader waited 200 ms for that, and then gave the
customer two other shared hosts.

**Fix.** Before it ends, the host sends its gates one sealed datagram that names the culprit, and they report it. So the leader has the blame no
later than the news of the crash. If sealing crashes or blocks, the handler goes on without it after 250 ms at most. The word of the restarted
host, and the waits for it, remain for that case and for a datagram that is lost.

**Test.** `tests/sim/crashed_hosts_test.cc`: `ThatAreSlowToBlameACustomerCostNoOthers`, in which the hosts never come back. It replaces
`HostsThatAreSlowToBlameACustomerCostNoOthers`, whose scripted hosts died exactly as those that must be replaced within 300 ms do.
`tests/controller/failure_test.cc`: `HostsThatEndAsTheyTakeInAChangeAreGivenTimeToSayWhoseFaultItWas`.

**Cost.** A new kind of record, `last_words`, and a field in a gate's report. A customer whose hosts are both killed during a change is restarted
up to 2.3 s later. A stolen I/O node's key can have a customer quarantined.
