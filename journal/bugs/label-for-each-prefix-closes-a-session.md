# Routes of ASBRs that give each prefix a label take five times the documented memory

Bug QP6. Open. Effect: overload.

**Found by** an independent tester.

**How it shows.** A route takes about 300 bytes, where the manual says 60. With `memory_mb: 64`, 100,000 prefixes by two ASBRs end a session to a border as "out of resources". With the default of 512, 500,000 did.

**Trigger.** The ASBRs give each prefix a label of its own, as is usual in option B. The same table under one label fits.

**Cause,** as read. The label is part of `Via`, and so of `Source`, in `routing/paths.h`. So no two of these routes share a source, a path or a list of paths.

**Until it is fixed.** Allow 300 bytes a route in the customer's `limits.memory_mb`, and count a prefix by two ASBRs as four routes. Or have the core give one label to each VRF.

**Test.** `tests/interop/test_label_for_each_prefix_closes_a_session.py`.
