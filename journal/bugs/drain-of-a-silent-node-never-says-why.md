# The drain of a silent node stayed `draining` for ever, and never said why

Bug Z73. Fixed. Effect: status.

**Found by** a tester.

**How it showed.** A node lost power, or was cut off from the controllers, and its customer was served and protected elsewhere.
`perch drain` of it ran into its timeout with no reason given, and a dry run said that it could be drained.

**Cause.** The node's last report kept the customer among those that remained, and its silence was named only when none did.

**Fix.** It is named too for each customer that only this report keeps there, and in a dry run.

**Test.** `tests/controller/faults_in_a_drain_test.cc`: `OfANodeThatDoesNotReportSaysSo`.

**Cost.** `perch drain` gives up on such a node after some seconds, where it used to wait for its return. The mark stays.
