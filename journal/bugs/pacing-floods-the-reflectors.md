# With borders, `recovery_updates_per_s` causes the flood that it is meant to prevent, and does not bound it

Bug LD5. Fixed. Effect: routing.

**Found by** an independent test under load, LD5.

**How it showed.** Eight full tables lost both hosts, and their routers were back at once. Border B withdrew over 3.6 million
routes, and announced them again.

**Cause.** `Speaker::write` paces the sessions to the borders, so the tables do not arrive within B's 25 s. What leaves the site
is not paced.

**Fix.** A sandbox sends its borders its table at full speed, and a route that a border has already goes no further. What is new to
the border is *held*: it leaves for the reflectors at half the budget. Withdrawals, and other customers' routes, pass it.

**Not taken.** Pacing all that a border sends would make a reflector's first table miss End-of-RIB's deadline. Pacing withdrawals
would keep dead routes beyond 120 s.

**Test.** `tests/border/pacing_test.cc` and `tests/interop/test_pacing_floods_the_reflectors.py`.

**Cost.** Borders are busier while tables come back. Their saved state has three new fields, which release 0.2.0 can do without.
