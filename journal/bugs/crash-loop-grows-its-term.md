# A customer that went on crashing took down its I/O nodes in the end

Bug N3. Fixed. Effect: config.

**Found by** a review from outside, at d166386.

**How it showed.** Its list of earlier terms grew by two a second, and was sent whole with each crash. At 40,000 terms
single steps of its I/O nodes took over a second. Its gate could not be drained.

**Cause.** Earlier terms were forgotten only when a host reported that it served. A repair kept a drained gate, which
was never released while the customer was down.

**Fix.** They are also forgotten when a gate has started a later term whose owner is gone. That alone would be unsafe,
as hosts that wrote nothing would then seem to show that nothing was ever written. So the mark now counts as lost in
that case (weakening 14 of the model). Terms that never start cannot be forgotten, so a quarantined customer waits 3 s
longer after each of those beyond the fifth; no test plants such a crash. A repair takes a quarantined customer off a
drained gate, and the drain does not wait for it to be served.

**Test.** `tests/interop/test_crash_loop.py`. `tests/ownership/standby_test.cc`:
`CountsTheMarkAsLostIfNobodyWroteInTheOldestListedTerm`.

**Cost.** If a gate is lost before the owner of the oldest listed term has written anything, the next term starts 825 ms
later.
