# A customer waits for a fence that another I/O node would not need

Bug J3. Fixed. Effect: outage.

**Found by** a developer, with random seeds of the simulator.

**How it showed.** `perch-sim 78 --ordeal second_fault`: a gate's move was committed over a cut link and could not start, and then the owner died. The
customer had no shadow for good.

**Cause.** The next term's gate must fence the term that never started, and the serving gate reached neither that term's gate nor all its hosts. The leader tried no other.

**Fix.** Once the term is overdue, the leader names any I/O node that lacks no witness.

**Test.** `tests/sim/better_witness_test.cc`: `BecomesTheGateWhenTheOwnerDiesInAMoveBetweenGatesThatAreCut`.

**Cost.** None known.
