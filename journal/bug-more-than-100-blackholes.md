# After a session to one border is reset, 200 blackholes are exported

Bug BD21. Open. Effect: routing.

**Found by** an independent test of the borders, BD21.

**How it showed.** A customer had 200 blackholes. After one of its sessions was cleared, the upstream had all 200, where 100 are
allowed.

**Cause.** Each session to a border chooses its own 100.

**Until it is fixed.** Limit blackholes at the upstream too.

**Test.** `tests/interop/test_more_than_100_blackholes.py`. No fix has been tried.
