# A shadow that is far behind is called in step

Bug O3. Open.

**How it showed.** With the shadow's host starved of CPU under 10,000 changes a second, the site was `healthy` and the customer `protected`.
Killing the owner then reset every session.

**Cause.** The follower compares its position with the head of the journal as it was when it began to follow, so "in step" stays true. The
owner knows that it has gone on alone, and does not report it.

**Tried.** No fix has been tried yet.

**Test.** Expected to fail: `tests/sim/lagging_shadow_test.cc`: `LaggingShadow.IsNotCalledInStep`.

**Until it is fixed.** Do not trust `protected` while a host is short of CPU.
