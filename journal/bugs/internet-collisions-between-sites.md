# A customer in another site can be given a stranger's public prefix, and `perch check` finds nothing

Bug G396. Fixed. Effect: isolation.

**Found by** a review, with BIRD on two running sites.

**How it showed.** A bank in `ams` had 203.0.113.0/24. A stranger in `fra` was given 203.0.113.0/25, which one site would have refused. The upstream router got both routes, and the bank's pings to the Internet were no longer answered. Likewise, while `fra` had no `internet_targets`, a VPN there that used `ams`'s `defaults` was sent the default route, and one that used `customers` was sent the bank's. Each time `perch check` said that nothing collides.

**Cause.** Only a site's own catalog compared `public_prefixes` and `internet_targets`. The comparison between sites knew neither.

**Fix.** `/v1/identities` gives both, and `perch check` and `perch apply` compare them.

**Test.** `tests/interop/test_internet_between_sites.py`: `test_strangers_with_one_public_prefix_in_two_sites_collide` and `test_a_vpn_with_another_sites_internet_target_collides`.
