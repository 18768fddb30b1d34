# After an election, a drain's dry run misses a shortage at the day's peak

Bug KN33. Open. Effect: drain.

**Found by** a reading of the project's own records, KN33.

**How it showed.** With scripted nodes, a dry run in a quiet hour named a shortage of packets a second. Under the next leader it named none.

**Cause.** [The peak](planning-for-the-failure.md) is only in the leader's memory.

**Until it is fixed.** For a day after an election, compare `capacity_pps` with the peak in your own metrics.

**Test.** `tests/controller/forgotten_state_test.cc`. No fix has been tried.
