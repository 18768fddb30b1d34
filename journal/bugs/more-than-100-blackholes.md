# After a session to one border is reset, 200 blackholes are exported

Bug BD21. Fixed. Effect: routing.

**Found by** an independent test of the borders, BD21.

**How it showed.** A customer had 200 blackholes. After one of its sessions was cleared, the upstream had all 200, where 100 are
allowed.

**Cause.** Each session to a border chooses its own 100.

**Fix.** The two sessions share the room for 100, and each is sent what the other has.

**Cost.** None. If both sessions are reset at once, the 100 are chosen afresh.

**Test.** `tests/interop/test_more_than_100_blackholes.py`, and `BothBordersAreSentTheSameHundredBlackholes` in `tests/border/internet_test.cc`.
