# Joining two sites border to border cuts the VPNs that already span them, until the second site is changed too

Bug BD5. Open. Effect: routing.

**Found by** an independent test of the borders, BD5.

**How it showed.** One site was given the other's borders as peers 10 s before the reverse. Their common VPN lost its packets for
that time.

**Cause.** `Border::list_clusters` drops the reflectors' copies of a site's routes as soon as that site is configured, with or
without a session.

**Until it is fixed.** Change both sites in one command, in a quiet hour.

**Test.** `tests/interop/test_joining_sites_withdraws_routes.py`. No fix has been tried.
