# The status hides that one rack's loss would leave customers down

Bug K12. Fixed. Effect: status.

**Found by** a review from outside, at d166386.

**How it showed.** With a host drained, the site was `healthy` and all were protected. A rack lost power, and two of six customers were
still down ten minutes later.

**Cause.** The planner's measure of the risk did not reach the status. A gate and a host that lose power together must be fenced.

**Fix.** A customer now outlives the loss of its gate with its shadow (bug Q2). For those whose gate shares a rack with their owner, the
status has the problem `shared_rack`, unless there is a power-status hook. A site that was built in one rack says so under `lacks`, as it
would otherwise never be healthy.

**Test.** `tests/controller/shared_rack_test.cc`: `SharedRack.*`.

**Cost.** A site with no hook is `degraded` while drains leave a gate and its owner only one rack.
