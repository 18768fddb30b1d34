# Draining one border's reflector sent a customer's packets to its standby site

Bug XF2. Fixed. Effect: routing.

**Found by** an independent test of [the order between the borders' copies](route-goes-back-in-time.md), XF2. No release had it.

**How it showed.** One reflector gave all its routes LOCAL_PREF 0. The other border's copies, which still told the main site from the standby, were held back as older.

**Cause.** A change that one reflector makes was taken for a change of the route itself.

**Fix.** A copy with a local preference of 0 holds no other back, as a long-lived stale one does not.

**Test.** `tests/interop/test_drained_reflector_picks_the_standby.py`.

**What is left.** Any other change that only one reflector makes [also hid the other border's copy](one-reflectors-change-hides-the-other.md).
