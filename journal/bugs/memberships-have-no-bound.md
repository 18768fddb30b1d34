# A peer's memberships took a border far past its memory

Bug CR1. Fixed. Effect: outage.

**Found by** an independent search for stalls and growth, CR1.

**How it showed.** With `memory_mb: 32`, 500,000 memberships made each copy grow by 159 MB, and a customer's route was refused. With a million, a move crashed three hosts.

**Cause.** A peer could name any number of targets, each was counted at 96 of its 330 bytes, and all were removed in one step when its session ended.

**Fix.** One peer's may take a thirty-second of `memory_mb`: 256 at least, and 100,000 at most. Beyond that a peer outside is taken to want every target until its session ends,
and a client's further ones are ignored. Closing the session would have cost routes. They are shown at their whole size, removed 256 at a time, and [copied in slices](border-works-in-one-step.md).

**Test.** `Crowd.APeerThatNamesTooManyTargetsIsSentEveryRouteAndTakesLittleMemory`, and `tests/interop/test_memberships_have_no_bound.py`.

**Cost.** Such a peer is sent routes that it did not ask for, as one without RT constraint is. `vpns: external` still applies.
