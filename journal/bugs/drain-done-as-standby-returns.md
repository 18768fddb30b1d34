# A drain was done the moment that the lost standby restarted

Bug Z46. Fixed. Effect: status.

**Found by** a tester.

**How it showed.** A drain was blocked because the new standby had stopped. As soon as that ran again, `perch drain` said
"safe to switch off", while 268 of 300 customers had no standby for another second.

**Cause.** [The earlier fix](new-standby-dies-in-a-drain.md) counted such customers only while a node was missing.

**Fix.** One that has been counted stays so until it has a standby that has reported. The leader keeps that in memory
only, so one that is elected after the node's return does not wait.

**Test.** `tests/controller/faults_in_a_drain_test.cc`: `ItIsNotDoneAgainBeforeTheNodeThatHasReturnedIsTheStandby`.

**Cost.** The drain stays blocked if the node that has returned cannot be the standby.
