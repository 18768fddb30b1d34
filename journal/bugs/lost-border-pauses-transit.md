# One border's loss can cut off branches that reach each other through a head office, for a second or two

Bug RF2. Fixed. Effect: routing.

**Found by** an independent test of recent fixes, RF2.

**How it showed.** A head office imported 300,000 routes of its VPN. Both hosts of one border died. Its branches lost 1.1 to 1.7 s of each other's packets, and none of those to the head office.

**Cause.** `Table::configure` sets `laps_owed` for the flushes that the config will ask for. If it asks for none, as a customer's first config does, that stays set.
The next flush, however late, then counts as revising, and `allows_transit` is false while a reflector's routes are flushed.

**Fix.** A config's walk is [counted apart](../take-away-first.md), and is over at the first slice that finds none under way. A config removes or flushes its peers in the input that brings it, so no flush of its can begin later.

**Test.** `AreSentOnWhileALostReflectorsRoutesAreFlushed` in `tests/forwarding/strangers_test.cc`, and `tests/interop/test_lost_border_stops_transit.py`.
