# One border's loss can cut off branches that reach each other through a head office, for a second or two

Bug RF2. Open. Effect: routing.

**Found by** an independent test of recent fixes, RF2.

**How it showed.** A head office imported 300,000 routes of its VPN. Both hosts of one border died. Its branches lost 1.1 to 1.7 s of each other's packets, and none of those to the head office.

**Cause.** `Table::configure` sets `laps_owed` for the flushes that the config will ask for. If it asks for none, as a customer's first config does, that stays set.
The next flush, however late, then counts as revising, and `allows_transit` is false while a reflector's routes are flushed.

**Considered, not tried.** Clearing `laps_owed` once a config has started no walk. That is safe only if no flush of that config can begin later, which has not been shown.
If one could, a former partner's packets would be passed on, which is worse than the pause.

**Until it is fixed.** It ends by itself, when the lost border's routes have been flushed. It does not happen if the head office's table has been walked since its last config, as after a `perch clear` of its router.

**Test.** `tests/interop/test_lost_border_stops_transit.py`.
