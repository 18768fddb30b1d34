# A drain of an I/O node was called safe although the standby that replaced it was dead

Bug A45. Fixed. Effect: status.

**Found by** a tester.

**How it showed.** Three I/O nodes, and `perch drain` of a gate. The new standby fell silent meanwhile. The drain exited
0, and so did a repeat, with the customer unprotected and the drained node the only one that could have been its
standby.

**Cause.** A drain waited only for a standby that was up, and did not look again at a customer that was through.

**Fix.** While an undrained I/O node is down or stopping on SIGTERM,
the drain of a running one counts each former customer that had a standby
and now has none that is up. It is blocked if no other node can be that. `--unprotected`, and a site with one undrained
I/O node, are exempt as before.

**Test.** `tests/controller/faults_in_a_drain_test.cc`: `TheLossOfTheNewStandbyBlocksItUntilThereIsAnother`,
`SoDoesANewStandbyThatStopsOnSigterm`.

**Cost.** A drain that was done can be blocked again. The drained node does not become the standby again by itself;
undrain it for that.
