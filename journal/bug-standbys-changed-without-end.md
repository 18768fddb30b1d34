# A gate that reaches no other I/O node has its standby changed every second

Bug P4. Fixed.

**How it showed.** The simulator cut a gate from two I/O nodes. The customer went through 126 terms, and a drain was neither done nor blocked.

**Cause.** A standby that is cut from its gate is replaced. The cut shows only while the two share a term, so it was forgotten at once.

**Fix.** The leader remembers which standbys were cut from the present gate and hosts. It gives up the standby for one of those only after 20 s,
and then after four times as long with each try, up to 10 minutes.

**Test.** `tests/sim/stranded_standby_test.cc`: `LonelyGate.*`.

**Cost.** While the standby is cut off, a mended link to another I/O node is found only at the next try.
