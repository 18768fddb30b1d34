# A replaced gate stayed in its term if its owner had ended, and was a standby without a table

Bug ME1, ME1b. Fixed. Effect: status.

**Found by** the simulator: one of 6,000 fresh seeds ended with `path_lossy` between a gate and a host, a minute after a one-way cut into that gate had healed.

**How it showed.** A trace of the sequence numbers showed no lost datagram. Twice a second the gate sent three datagrams to the host's former process, and got three answers that it was gone.

**Cause.** Two faults.

- ME1. A gate that has been replaced learned so from its owner's answer, or from being released. Here the owner had restarted during the cut, and the gate was the standby of the new term, so neither came.
  It ran its dead term for good. With no lease it forwarded nothing, but it ignored the true owner's offers of a table, while the customer was called `protected`. Once its last routes had expired, it also kept telling the dead owner so.
- ME1b. A "gone" takes an odd sequence number, so two in a row skip an even one, which the asker counted as a loss.

**Tried.** The first guess was to send nothing to an owner that is gone. That would have ended the false status, and hidden the standby's missing table.

**Fix.** A gate leaves a term that the leader no longer lists, as it does when it is released. `spec/ownership.pml` had neither step, and holds with it. The asker counts no loss up to the number of a "gone".

**Test.** `tests/sim/dead_owner_test.cc`; `tests/node/fabric_test.cc`: `AnswersForAPredecessorMakeNoLinkLossy`. Each failed before.

**Cost.** A datagram that is truly lost just before a "gone" is not counted. A gate of release 0.2.1 has neither fix.
