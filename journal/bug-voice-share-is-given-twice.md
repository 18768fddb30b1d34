# A circuit gets twice its share of voice if some of its packets go through the sandbox

Bug CT13. Open. Effect: routing.

**Found by** an independent test of the circuits, CT13.

**How it showed.** A share of 500 kbit/s let about 950 through as EF.

**Cause.** A packet that is beyond the share at the gate is punted unmarked, and the sandbox has a bucket of its own.

**Until it is fixed.** Plan for twice the shares that you have sold.

**Test.** `tests/interop/test_voice_share_is_given_twice.py`. No fix has been tried.
