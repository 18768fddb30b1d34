# The status hides that one rack's loss would leave customers down

Bug K12. Open.

**How it showed.** With a host drained, the site was `healthy` and all were protected. A rack lost power, and two of six customers were
still down ten minutes later.

**Cause.** The planner's measure of the risk reaches neither `protected` nor the status. A gate that is lost with a host needs a fence (bug
Q2).

**Tried.** No fix has been tried yet.

**Test.** Expected to fail: `tests/controller/shared_rack_test.cc`: `SharedRack.IsNotCalledHealthyIfOneRacksLossWouldNeedAnOperator`.

**Until it is fixed.** Use three racks or more, and configure the power-status hook.
