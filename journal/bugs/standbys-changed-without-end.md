# A gate that reaches no other I/O node has its standby changed every second

Bug P4. Fixed. Effect: outage.

**Found by** a developer or a reviewer; which was not recorded.

**How it showed.** The simulator cut a gate from two I/O nodes. The customer went through 126 terms, and a drain was neither done nor blocked.

**Cause.** A standby that is cut from its gate is replaced. The cut shows only while the two share a term, so it was forgotten at once.

**Fix.** The link [stays on trial](cut-links-are-forgotten.md) while it is cut, so that node is not chosen again until it is mended.

**Test.** `tests/sim/stranded_standby_test.cc`: `LonelyGate.*`.

**Cost.** The cut link carries heartbeats.
