# A shadow that is far behind is called in step

Bug O3. Fixed. Effect: status.

**Found by** a review from outside, at d166386.

**How it showed.** With the shadow's host starved of CPU under 10,000 changes a second, the site was `healthy` and the customer `protected`.
Killing the owner then reset every session.

**Cause.** The leader went by the shadow's word alone, and a follower compares its position with the head of the journal as it was when it
began to follow. The owner and the gate knew better, and reported nothing.

**Fix.** The owner reports, at every change, whether the shadow has the journal behind every segment that has left. The gate reports whether
it could promote the shadow. A shadow is in step only while all three say so. One that leaves its owner alone for 5 s is replaced, make
before break. So that a busy site cannot copy in a loop, no host on which a shadow has lagged within a minute is chosen, and each try
doubles the customer's patience.

**Test.** `tests/sim/lagging_shadow_test.cc`: `LaggingShadow.IsNotCalledInStep`; `tests/controller/slow_shadow_test.cc`: `SlowShadow.*`;
`tests/sim/claims_test.cc`.

**Cost.** Two new flags in the reports. A drain waits until the shadows of its customers really keep up.
