# Customers whose nodes all lost power during a move were shown as serving

Bug A46. Fixed. Effect: status.

**Found by** a tester.

**How it showed.** A drain had planned the next terms when every host and I/O node fell silent. Those customers were
shown as `serving`, and counted as ready, for as long as the outage lasted. Those shown as `down` still showed their
sessions as established.

**Cause.** A planned term excused a customer that was not served, until a witness said that it was down. With no node
left there was no witness. The figures were the dead owner's last.

**Fix.** The excuse holds only while the running term's gate or owner reports. A customer that is not served, and whose
owner does not report, shows no established sessions and no packets.

**Test.** `tests/controller/faults_in_a_drain_test.cc`: `ACustomerWhoseNodesAreAllSilentIsDownThoughATermIsPlanned`.

**Cost.** None.
