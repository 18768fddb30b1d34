# Any change of the site lets in an ASBR that `retry_s: 0` holds down

Bug QC8. Open. Effect: routing.

**Found by** an independent tester.

**How it shows.** Both of the ASBR's sessions come up, take routes, and are reset again. A customer's router stays down through the same change.

**Trigger.** The ASBR has broken a `max_prefix` with `retry_s: 0`. Another key of the site is changed, such as `recovery_updates_per_s`.

**Cause,** as read. `Peer::configure()` in `border/peer.cc` releases the session whether or not that peer's config has changed. [QD6](higher-limit-leaves-an-asbr-down.md) is the other half of this.

**Until it is fixed.** Give such an ASBR `shutdown: true` until its filter is mended.

**Test.** `tests/interop/test_site_change_releases_an_asbr_over_its_limit.py`.
