# A customer can be shown as protected for up to 0.9 s after its owner has gone on alone

Bug Z27. Open. Effect: status.

**Found by** a developer, with the project's own tests and scenarios.

**How it showed.** Three sites of `scenarios/fleet-on-one-machine.yaml` ran at a load of 150 on 8 cores, and two hosts were killed. In one run of three, the lab found that 3 of the 5 customers which restarted their sessions
had been called protected. That run is not traced, and the lab's own view may have been late. The simulator shows the same when reports take 300 ms.

**Cause.** An owner goes on without a slow shadow by itself, and then reports it. The leader calls a customer protected by reports that are up to 0.9 s old.

**Tried.** Given up, by this argument. To close the gap, the owner would have to wait until the leader has heard, or until the leader's last word has lapsed. It may not wait for the leader, by promise 5. The lapse would
hold up the customer's segments for 0.9 s more than the 250 ms that are promised. A shorter life for reports would call the customers of every busy leader unprotected.

**Test.** Expected to fail: `tests/sim/lagging_shadow_test.cc`: `IsNotCalledInStepWhileTheReportsOfThatAreOnTheirWay`.

**Until it is fixed.** In a site that is short of CPU, drain a host before you switch it off, even if its customers are shown as protected.

**Cost.** None known.
