# Damage to a host's RPKI file can put off its expiry

Bug SG5. Fixed. Effect: routing.

**Found by** an independent test of the fix of KN40b, which changed each byte of the file in turn and restarted the host.

**How it showed.** A file with one changed byte in its time of expiry was read as sound. With the caches down, the host would go by old data for up to years. Damage to the entries was always noticed.

**Cause.** The digest covered only the entries.

**Fix.** It covers both times too.

**Test.** `tests/interop/test_damaged_rpki_file.py`.
