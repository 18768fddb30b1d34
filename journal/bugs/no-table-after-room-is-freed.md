# A customer that was configured while its gate was full stays on its host after the room is freed, and the status still says "no room"

Bug GT6. Fixed. Effect: outage.

**Found by** an independent test of the gates, GT6.

**How it showed.** A customer was changed while its gate's tables were full. 45 s after the room was freed, its host still
forwarded for it.

**Cause.** If a customer's table cannot be created, that is tried again only for a newer revision.

**Fix.** The I/O node keeps the config that did not fit. It tries again when the owner next offers its table, twice a second, if more is free than at the last try.

**Test.** `FullGate.TakesACustomerBackOnceItHasRoom` in the simulator, and `tests/interop/test_no_table_after_room_is_freed.py`.

**Cost.** The memory of that config, while the customer has no table.
