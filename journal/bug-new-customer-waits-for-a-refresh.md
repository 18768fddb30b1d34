# Behind a border that is a quarter full, a new customer lacks its VPN's routes for up to a minute

Bug KN21. Open. Effect: routing.

**Found by** a reading of [the design](a-borders-table.md), and then repeated on real processes.

**How it showed.** A reflector without RT constraint had sent other VPNs' routes past a quarter of the borders' memory. Two customers were added in turn. `perch apply --wait` returned for the second 29 s before its router had its VPN's one route.

**Cause.** The border had discarded that route, and asks a reflector for its table once a minute at most. B asks 30 s after A.

**Tried.** No fix. Asking at once costs the reflector its whole table for each new customer.

**Until it is fixed.** Use RT constraint on the reflectors, or set `borders.memory_mb` to four times their table. Add customers in one change.

**Test.** `tests/interop/test_new_customer_waits_for_a_refresh.py`.
