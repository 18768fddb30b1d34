# One member of a gate's bond that was dead both ways reset a protected customer's sessions

Bug LK1, ZA2, ZC1. Fixed. Effect: routing.

**Found by** an independent test of links and joined sites, LK1.

**How it showed.** With 8 or 16 members, sessions with BFD at 3 x 1 s or a hold time of 9 s were reset. The gate left after 6 s or more, or never.

**Cause.** [Detours](one-dead-link-of-many.md) protect only what the gate sends. One dead link of many is too little loss for a standby to outdo the gate.

**Fix.** A dead source port starts the comparison with the standbys. One that loses nothing in two turns of all its ports has won. So a dead link that all nodes share moves nobody.
The standby must also say that its path is clean. An independent test of this fix, ZA2, showed that one which lost 8% won by chance otherwise.
And a customer stays if the standby's path to one of its switches is narrower than the gate's. Another test, ZC1, showed that to ask for no narrow path at all undid the fix at a site where all nodes share one.

**Test.** `tests/sim/dead_link_test.cc` and `tests/interop/test_link_dead_both_ways.py`, in which the gate left after 1.3 and 2.0 s; `tests/interop/test_dead_link_beside_a_narrow_path.py`.

**Cost.** A link that is dead only from the gate now moves its customers too. [Faster BFD still failed first](dead-link-outruns-bfd.md).
