# A reflector that was drained by any preference but 0 sent packets to the standby site

Bug SX7. Fixed. Effect: routing.

**Found by** an independent stress test, SX7. It was what was left of [XF2](drained-reflector-picks-the-standby.md).

**How it showed.** One border's reflector gave all its routes LOCAL_PREF 10. The other still gave the main site 200. Packets went to the standby for 120 s.

**Cause.** The first border to change a route held the other's copy back, even if that was better.

**Fix.** [Bad news holds nothing back](../two-borders-copies.md), whichever attribute or policy makes it bad. Copies that differ only in LOCAL_PREF match.

**Test.** `tests/interop/test_drained_reflector_picks_the_standby.py`; `ADrainedReflectorHidesNoCopyOfTheOther` in `tests/routing/border_pair_test.cc`.

**Cost.** A change for the worse waits for the slower border. Under a drain by another attribute than LOCAL_PREF, a new route that comes first from the drained reflector is used for 10 s.
