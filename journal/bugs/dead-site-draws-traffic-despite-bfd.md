# A dead site's routes stayed for 77 s though BFD to it had failed

Bug YA4. Fixed. Effect: routing.

**Found by** an independent test of [the fix for BD12](bfd-between-sites-ends-the-offer.md), YA4.

**How it showed.** A site lost power. A backup for the same prefix took over in a second, but a summary, a default route or a second provider only after 77 s, as without BFD.

**Cause.** BFD ends at the borders, so it fails alike when only a site's hosts are away and its gates forward on. The routes were kept for that case, as a last resort.

**Fix.** While a border doubts another sandbox, its clients ask that sandbox twice a second whether it forwards. A gate with no host answers that probe, under its table's lease.
After six go unanswered the routes are filtered, until one is answered. The gate does not answer the usual probe, which would make the routes of a sandbox with no host look alive.

**Test.** `tests/border/dark_site_test.cc`, `TablePath.WithNoHostTellsAnotherPeThatItForwardsButNotThatItRoutes` and `tests/interop/test_dead_site_draws_traffic_despite_bfd.py`.

**Cost.** Such a failover takes 4 s, where 0.2.0 took 0.9 s. It takes longer for a customer with over 400 offices in the lost site, as a sandbox sends 800 of these probes a second at most.
A gate of 0.2.0 does not answer, so its site's routes go after 4 s with no host.
