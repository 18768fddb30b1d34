# A gate's move is begun again and again while its table loads

Bug LS1. Fixed. Effect: drain.

**Found by** a run of `large-site`, once it [settled](../bfd-at-the-gate.md#a-large-site).

**How it showed.** The drain of one I/O node took 98 s, of which all but 15 were for a few customers with 1.4 million routes. In that run, 102 of their moves were superseded. No packet was lost.

**Cause.** The next gate waits for its table, which took 2.5 s alone and over 4 s beside others. The leader gives a term 3 s to start. It then named another gate, which began again.

**Fix.** While the next gate says that it is loading and the present one serves, the term's 3 s do not begin, for up to a second for each megabyte of the sandbox.
To lengthen those 3 s while it loads was wrong: the term was overdue as soon as the table was whole, in the middle of its handover.

**Test.** `tests/sim/table_stream_test.cc`: `IsNotBegunAgainWhileTheNextGateLoadsIt`.
