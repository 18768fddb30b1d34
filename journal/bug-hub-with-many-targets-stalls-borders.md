# One hub with a route target for each spoke stalls both borders for minutes, and leaves them unprotected

Bug CR2. Open. Effect: outage.

**Found by** an independent search for crashes and stalls, CR2.

**How it showed.** 20,000 routes under one RD, each with its own target, kept a customer's route waiting for over 100 s.

**Cause.** By reading: `Rib::settle` and `RdTable::find_or_add_source` walk all of a table's sets of targets for each change.

**Until it is fixed.** Have the reflectors keep such a hub's routes from borders that import none of them.

**Test.** `tests/interop/test_hub_with_many_targets_stalls_borders.py`. No fix has been tried.
