# A public prefix that is given up after a way back to 0.2.0 stays claimed

Bug VA3. Obsolete. Effect: status.

**Found by** an independent test of [the fix for KN37b](silent-holder-loses-its-prefix.md), VA3.

**How it showed.** A site was upgraded and taken back to 0.2.0. A bank gave up its prefix, and the site was upgraded again. Another site was refused that prefix: "another tenant claims".

**Cause.** A sandbox's list of the claims that it has sent is advisory, so 0.2.0 drops it. The sessions to the borders live on, and nobody withdraws the claim.
The fix for KN37b stays, as it keeps strangers from being given a prefix.

**What was considered.** None of these was built.

| option | why not |
| --- | --- |
| Reset the sessions to the borders at each upgrade | No sandbox can tell whether it ever had a claim, so all would lose their sessions. |
| Save the claims in a list that 0.2.0 keeps | Only that of the exported blackhole routes lasts. Claims there would take up to 64 of its 100 places, and so cost routes to spare a refusal. |
| The sandbox tells its borders to drop its other claims | A border may still be on 0.2.0 then, and would overlook it. |
| A border sends each client its own claims, whenever either is taken over from 0.2.0 | This should work. It takes a new exchange, and a walk in slices at the border. |

**Outcome.** The cause is in 0.2.0, from which [no later release than 0.2.1 takes over](../one-release-back.md). It remains a hazard of the step between those two.

**In that step.** Run `perch clear CUSTOMER ADDRESS` for the former holder, with each border's address in turn. The refusal names that customer's address.

**Test.** `test_a_prefix_that_was_given_up_under_0_2_0_is_free` in tests/interop/test_public_routes_between_builds.py (of 0.2.1). No fix has been tried.
