# A branch with a partner lost its head office's routes, though they fitted its limit

Bug FW3. Fixed. Effect: outage.

**Found by** an independent test of forwarding, FW3.

**How it showed.** With `limits.routes: 1000`, the head office grew from 300 routes to 750, and the branch lost them all. No release had it.

**Cause.** [The fix for shared services](partners-routes-cut-a-shared-service.md) discarded a PE that was mostly filtered before it thought of closing a second session, and took a border that was one UPDATE behind for useless.

**Fix.** A PE with wanted routes is discarded only if one session is over the limit by itself. A smaller excess stands for 2 s, since the rest of a leak may follow, and then the session with fewer routes is closed.
A PE with no wanted route yet is still discarded at once, and an excess of memory cannot wait.

[A limit for each PE](../a-limit-for-each-pe.md) has since replaced this choice among partners.

**Test.** `tests/bgp/shed_pes_test.cc`: `KeepsEveryPartnerThatIsWithinTheLimitByItself` and `KeepsTheWantedRoutesOfAMostlyFilteredPe`; `tests/interop/test_table_that_fits_is_discarded.py`.

**Cost.** For those 2 s each session to the backbone may hold up to `limits.routes`, and a host of the last release cannot take the customer. One new saved field.
