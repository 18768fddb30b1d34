# A short stall of all hosts resets sessions that have BFD, whatever their hold time

Bug PF4. Open. Effect: routing.

**Found by** an independent check of the promises, PF4.

**How it showed.** All hosts were paused for 1.5 s. Sessions with BFD were reset, though [the guarantees](../docs/guarantees.md) go by the hold time alone. Those without BFD stayed.

**Cause.** Not traced. The stall is longer than BFD's detection time, so this may be a limit that the guarantees fail to state.

**Until it is fixed.** Give BFD a detection time that is longer than any stall which the hosts can share.

**Test.** `tests/interop/test_stall_is_blamed_on_the_path.py`. No fix has been tried.
