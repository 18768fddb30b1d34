# An I/O node can abort just as its last customer leaves

Bug G530. Fixed. Effect: outage.

**Found by** random seeds of the simulator, before any release had it.

**How it showed.** Five of the first 4,000 seeds ended in an uncaught `std::out_of_range`, as `perch-sim 71000753 1` does at c0158eb. The node had just become a standby, so its customers would have lost that protection.

**Cause.** [Echoes](../probes-on-a-budget.md) borrow the address of a sandbox whose gate the node is. A path learns that there is none left at the next poll, and all other probes are sent from a poll.
But a standby probes at once when a gate asks it to compare paths. If that question came between the loss of the last address and the poll, it tried to send an echo.

**Fix.** `SwitchPath::probe_for_gate` uses ARP if there is no address. To send nothing would count as a lost probe.

**Test.** `tests/io/reachability_test.cc`: `AnswersAGateByArpInTheRoundInWhichItsLastCustomerLeft`.

**Cost.** None.
