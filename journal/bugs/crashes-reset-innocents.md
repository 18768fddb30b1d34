# A customer that crashes two hosts resets innocent ones

Bug M9. Open. Effect: outage.

**Found by** a review from outside, at d166386.

**How it showed.** A customer with one copy on each of those hosts lost both, and all its sessions.

**Cause.** The gate promoted the shadow within milliseconds, which was then given the same input and crashed too, before anything could be copied.

**Tried.** A crashing host now [names the culprit to its gates](blame-comes-late.md), and that customer's gate waits 3 s before it turns to a shadow
in a shared process (`src/io/handover/crash_watch.h`). The others fail over at once, and get new shadows meanwhile.

A hang is found only after 0.5 to 0.75 s, when the gate would have promoted the shadow. So the host's deputy, a thread of its own, now tells the gates
when one call for a customer has lasted from one of its looks to the next, 40 ms later. The wait then begins at once. The call may yet end, so this
blames nobody, the shadow still stands in, and the wait lapses 400 ms after the last such notice.

That mends crashes and hangs, for a culprit that can wait. The rest is given up, as no rule can mend it while shadows share a process:

- **A culprit whose hold times would not outlive the wait** is promoted at once. So was any with BFD, until that [ran at the gate](../bfd-at-the-gate.md). Take two histories: in one its input kills any host, and in
  the other the host dies of something else, such as bad memory, while it works for that customer. The gate hears the same last words in both. In the
  second, promise 4 has the shadow serve within the hold time. In the first, that kills the second host before the others have been copied from it.
- **A data packet that hangs a host** reaches the stand-in after 30 ms, before a hang can be told from a stall. To hold it back for longer is to
  give up standing in for every stall.
- **A customer that gets no new shadow in 3 s,** for its size or for want of room or of a leader, has its only copy on the second host. The culprit's
  hold time allows no longer wait, by the same two histories.

Three other designs were weighed. To catch the fault and carry on without the culprit would let a process that may have damaged the other
sandboxes replicate that. A process for each shadow multiplies the heartbeats, sockets and memory of a host by its customers, and leaves nothing to
bundle. A third member would change every rule of ownership. [A reserve](no-copy-drops-packets.md) now keeps the others' routes where there is room, but not their sessions.

So this is no limit of every design: a blamed customer could be promoted in a process of its own, which is started for that. It was not built.

**Test.** `tests/cli/test_quarantine.py`: `test_the_two_hosts_that_it_kills_cost_no_other_customer_a_session`; `tests/io/crash_watch_test.cc`;
`tests/node/fabric_busy_test.cc`: `ThatIsStuckNamesItsCustomerAndIsNotExcused`; `tests/sim/crashed_hosts_test.cc`: `CostNoOtherCustomerASession`,
`ACustomerThatIsBlamedByMistakeKeepsItsSessions`, `ThatIsBlamedByMistakeResetsNoSession`, and `OfACustomerThatCannotWaitCostNoOtherCustomerASession`, which is expected to fail.

**Cost.** A customer that is blamed for a crash or a hang, rightly or not, loses its packets for up to 3 s. A peer that has negotiated a hold time under 5 s, where the config says more, resets.
A busy notice may now hold a record, and a gate's report has a new field.

**Until it is fixed.** Keep room for new shadows. Sessions that are lost all the same restart gracefully.
