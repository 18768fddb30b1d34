# A customer that was configured while its gate was full stays on its host after the room is freed, and the status still says "no room"

Bug GT6. Open. Effect: outage.

**Found by** an independent test of the gates, GT6.

**How it showed.** A customer was changed while its gate's tables were full. 45 s after the room was freed, its host still
forwarded for it.

**Cause.** If a customer's table cannot be created, that is tried again only for a newer revision.

**Until it is fixed.** Change the customer again, or move its gate.

**Test.** `tests/interop/test_no_table_after_room_is_freed.py`. No fix has been tried.
