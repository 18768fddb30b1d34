# A partition that began one way left neither side able to serve

Bug B16. Fixed. Effect: outage.

**Found by** the audit.

**How it showed.** In the audit, a gate and its shadow ceased to hear the rest of the site, which still heard them, for good or for the first 0.1 s. The customer was down until the partition healed.
[The mend for a gate and a shadow that are lost](gate-and-host-lost.md) had caused this.

**Cause.** The gate doubted the owner, and asked for pledges. They were given, and the answers were lost. So the gate could not promote, and the owner and the standby could not end the term.

**Fix.** The gate asks only a member that it has heard within 15 ms. When it doubts the owner after 30 ms, that shows a link which has outlived the owner's, so a cut that comes at once draws no request. If the member
then stays silent for 50 ms without an answer, the gate gives the pledge back, and repeats that for 1.5 s. The model now lets a gate do so before it has started its term too. What is left is [C4](partition-swallows-a-pledge.md).

**Test.** `tests/sim/two_members_lost_test.cc`: `ACutThatIsOneWayAtFirstCatchesNoPledge`, `AGateThatHearsNobodyWithdrawsItsRequestForAPledge`.

**Cost.** If the standby's heartbeat is late, a stand-in begins when it has come.
