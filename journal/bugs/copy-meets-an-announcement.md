# A host aborts if an old gate is heard again while a sandbox is being copied

Bug G591. Fixed. Effect: routing.

**Found by** [the fleet's run](../the-fleet.md), once in 37,000 moves. The host's shadows took over, and the leader quarantined a customer that had done nothing wrong.

**Cause.** A gate that was short of CPU had failed over during a drain. When the owner hears such a gate again it announces its addresses, which is an input of the journal.
It does so after it has written that round's batch, and counts on the next round to write it. If a chunk of a copy fell due in between, the sender found inputs that no position
described, and its check ended the process. The stack shows the check and the chunk. That the input was this one is read from the code, and fits the failover 170 ms before.

**Fix.** A chunk is not due while the sandbox has inputs that are not in the journal. That covers any other input that comes late in a round.

**Test.** `AChunkWaitsForInputsThatAreNotYetInTheJournal` in `tests/host/follower_test.cc`.
