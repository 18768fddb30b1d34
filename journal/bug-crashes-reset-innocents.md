# A customer that crashes two hosts resets innocent ones

Bug M9. Open.

**How it showed.** A customer with one copy on each of those hosts lost both, and all its sessions.

**Cause.** The gate promoted the shadow within milliseconds, which was then given the same input and crashed too, before anything could be copied.

**Tried.** A crashing host now [names the culprit to its gates](bug-blame-comes-late.md), and that customer's gate waits 3 s before it turns to a shadow
in a shared process (`src/io/crash_watch.h`). The others fail over at once, and get new shadows meanwhile. That mends crashes. What is left:

- A hang is found after 0.5 to 0.75 s, and by then the gate has turned to the shadow. To warn sooner, a signal handler would have to use the seals of a
  process that may go on running.
- A culprit whose BFD or hold times would not outlive the wait is promoted at once, as before. It may be blamed by mistake, and one crash must reset no session.
- A customer whose new shadow takes over 3 s, or that gets none for want of room or of a leader, is still reset. The culprit's own hold time allows no longer wait.

To catch the fault and carry on without the culprit was rejected: a process that has crashed may have damaged the other sandboxes, and would replicate that.

**Test.** `tests/sim/crashed_hosts_test.cc`: `CostNoOtherCustomerASession`, `ACustomerThatIsBlamedByMistakeKeepsItsSessions`, `ThatIsBlamedByMistakeResetsNoSession`; `tests/cli/test_quarantine.py`:
`test_the_two_hosts_that_it_kills_cost_no_other_customer_a_session`, which is expected to fail for a hang.

**Cost.** A customer that is blamed for a crash, rightly or not, loses its packets for 3 s. A peer that has negotiated a hold time under 5 s, where the config says more, resets.

**Until it is fixed.** Keep room for new shadows. Sessions that are lost all the same restart gracefully.
