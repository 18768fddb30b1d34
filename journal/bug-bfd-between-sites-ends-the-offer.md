# With `bfd` between sites, a site whose hosts restart is withdrawn everywhere after 0.9 s, though its gates still forward

Bug BD12. Open. Effect: routing.

**Found by** an independent test of the borders, BD12.

**How it showed.** One site's hosts restarted while its gates forwarded. The other site dropped its route after 0.9 s, and lost
1,400 of 1,600 packets.

**Cause.** A border flushes a peer's routes when BFD fails, though no packet crosses another site's border.

**Until it is fixed.** Set no `bfd` on peers whose role is `site`.

**Test.** `tests/interop/test_bfd_between_sites_ends_the_offer.py`. No fix has been tried.
