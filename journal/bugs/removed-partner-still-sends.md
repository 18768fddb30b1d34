# A partner that was no longer imported could send for 120 s

Bug SX3. Fixed. Effect: isolation.

**Found by** an independent stress test, SX3.

**How it showed.** A service stopped importing a partner's target, with `--wait`. All 4,800 of that partner's packets arrived, for 120 s.

**Cause.** A PE whose routes the config removed had the grace that is meant for one that restarts.

**Fix.** A PE with no route keeps its grace only while the config [would still import its last one](../take-away-first.md).

**Test.** `FormerPartner` in `tests/bgp/take_away_first_test.cc`, and `tests/interop/test_removed_partner_is_revoked.py`.
