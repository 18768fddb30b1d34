# Behind a border that is a quarter full, a new customer lacks its VPN's routes for up to a minute

Bug KN21. Open. Effect: routing.

**Found by** a reading of [the design](../a-borders-table.md), and then repeated on real processes.

**How it showed.** A reflector without RT constraint had sent other VPNs' routes past a quarter of the borders' memory. Two customers were added in turn. The second one's router had its VPN's one route 29 s after the change.
`perch apply --wait` [no longer returns before that](in-effect-before-a-refresh.md).

**Cause.** The border had discarded that route, and asks a reflector for its table once a minute at most. B asks 30 s after A.

**Tried.** No fix. Asking at once costs the reflector its whole table for each new customer. A wait in proportion to the table would mend the test, but no table that fills a quarter of a border of the default size.

**Until it is fixed.** Use RT constraint on the reflectors, or set `borders.memory_mb` to four times their table. Add customers in one change.

**Test.** `test_each_new_customer_has_its_vpns_routes_at_once` in `tests/interop/test_new_customer_waits_for_a_refresh.py`.
