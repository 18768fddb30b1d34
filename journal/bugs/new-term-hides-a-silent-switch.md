# With one office off, a gate that failed just after a new term was replaced only after 1.5 s

Bug H24. Fixed. Effect: outage.

**Found by** a tester.

**How it showed.** One of a customer's switches answered no I/O node. Its gate was stopped within 50 ms of a move, and the other offices lost their BFD sessions.

**Cause.** A standby that has lost a switch waits, unless the gate had lost it too. The check by which a new term's gate asks whether the standby holds that term names no paths, and
was taken to say that none was lost. The next real report could be 50 ms away.

**Fix.** Only a check that names an impaired path changes what the standby remembers, and a gate reports its paths as it starts a term. The model leaves paths out, and is unchanged.

**Test.** `tests/ownership/standby_test.cc`: `RemembersTheGatesLostSwitchesWhenItIsAskedWhetherItHoldsATerm`, `TellsTheStandbyOfItsLostSwitchesAsATermStarts`.

**Cost.** For 1.5 s after a gate's move, a standby may go by what the former gate had lost. A standby that is new to the customer still knows nothing until its term starts.
