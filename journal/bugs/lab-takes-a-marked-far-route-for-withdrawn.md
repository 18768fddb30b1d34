# Between joined sites, the lab calls packets misdelivered that follow a lost router's stale route

Bug FL3. Open. Effect: tests.

**Found by** [four joined sites](../the-fleet-with-joined-sites.md) on small machines.

**How it showed.** After a router's session was reset, its routes reached the other sites with LOCAL_PREF 0 and the community 65535:0. The lab counted each as an unexplained update, as it does at the reflectors.
But it then also counted the packets that followed them as misdelivered, and as signs of a second owner. Up to 11,790 of that run's 25,078 may be such packets.

**Cause.** `FarRoutes::on_update` takes any route whose attributes are not its origin's for withdrawn. It should keep the route in use, and count it as wrong only if it is still so at the end.

**Until it is fixed.** With `--backbone joined`, doubt a misdelivery in a VPN that spans sites if one of its members has had a reset. The mistake excuses nothing.

**Test.** `tests/lab/joined_sites_test.cc`: `JoinedSites.ARouteThatHasOtherAttributesStillLeadsToItsSite`.
