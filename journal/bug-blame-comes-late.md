# A customer that crashes its hosts kills two more if they are slow to come back

Bug W1. Open.

**How it showed.** On an overloaded machine `test_a_customer_that_kills_hosts_kills_only_two` lost four hosts.

**Cause.** A host names the culprit only once it has started again. The leader waited 200 ms for that, and then gave the
customer two other shared hosts. On one core beside 20 busy loops the test failed twice in two runs, and now passes.

**Tried.** It now waits 2.5 s if the hosts ended with a change not yet in effect, which mends crashes by config. To wait
in every case would hold up all customers of two hosts that were merely killed, which
`TwoHostsAreReplacedAtOnceIfGoneButNotIfOnlySilent` forbids. So a crash by a route or a packet still has 200 ms. A host
would have to tell its gates of the culprit before it ends; that was not built.

**Test.** `tests/controller/failure_test.cc`: `HostsThatEndAsTheyTakeInAChangeAreGivenTimeToSayWhoseFaultItWas`, and
`HostsThatAreSlowToBlameACustomerCostNoOthers`, which is expected to fail.

**Cost.** A customer whose hosts are both killed during a change is restarted up to 2.3 s later.

**Until it is fixed.** Leave hosts the CPU to start again within 200 ms. The customer is quarantined all the same, as
soon as two hosts have blamed it.
