# A border with 300,000 RDs stood still for 17 ms as a hash table grew

Bug CV3. Fixed. Effect: overload.

**Found by** `largest_border`, on a slower machine than before. It allows a slice 15 ms, and takes the shortest of up to six runs.

**Cause.** The shortcuts of a large map were one hash table, which doubles in one step: 3,247 page faults and a quarter of a million entries. They are filled anew after each copy, so it recurred.
Backtraces from a timer that was set at the start of each step showed it.

**Fix.** At 7,000 entries the table is forgotten, and replaced by 32 that grow one at a time. Nothing depends on the shortcuts, so nothing else changes.

**Test.** `largest_border` in `tests/cost`, unchanged, and `Paged.ALargeMapFindsEachValueAndNoneThatIsErased`.
