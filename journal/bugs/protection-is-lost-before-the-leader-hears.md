# A customer was shown as protected for up to 0.9 s after its owner had gone on alone

Bug Z27. Fixed. Effect: status.

**Found by** a developer, with the project's own tests and scenarios.

**How it showed.** Three sites of `scenarios/fleet-on-one-machine.yaml` ran at a load of 150 on 8 cores, and two hosts were killed. In one run of three, the lab found that 3 of the 5 customers which restarted their sessions
had been called protected. That run is not traced, and the lab's own view may have been late. The simulator showed the same when reports took 300 ms.

**Cause.** An owner goes on without a slow shadow by itself, and then reports it. The leader called a customer protected by reports that were up to 0.9 s old.

**Tried.** It was given up at first, by this argument. To close the gap, the owner would have to wait until the leader has heard, which promise 5 forbids, or until the leader's last word has lapsed, which would
hold up segments for 0.9 s more. A shorter life for reports would call the customers of every busy leader unprotected. The argument overlooked that the reader can wait.

**Fix.** [Answers wait for reports that are newer than the question](../answers-from-newer-reports.md).

**Test.** `tests/sim/lagging_shadow_test.cc`: `IsNotCalledInStepWhileTheReportsOfThatAreOnTheirWay`; `tests/controller/newer_reports_test.cc`.

**Cost.** A round trip to the nodes for each such read.
