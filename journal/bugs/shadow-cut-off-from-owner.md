# A shadow that its owner cannot reach is called in step for 2 s, and then kept for a minute

Bug K16, N13, Q13. Fixed. Effect: status.

**Found by** a review from outside, at d166386.

**How it showed.** With only the link between owner and shadow cut, the customer was `protected` for about 2 s more, and had no new shadow
for 63 s, though hosts were free.

**Cause.** The planner read the owner's silence about its shadow, which real hosts never reported: they watched only I/O nodes. The scripted
hosts of the controller's tests reported every host, which hid this.

**Fix.** An owner and its shadow ping each other on their streams, and report a silence of half a second, their own stalls not counted. That
ends `protected`. After 1.5 s the shadow is replaced, if it says the same of the owner or is not heard at all. Scripted hosts now report of
other hosts only what real ones do.

**Test.** `tests/sim/shadow_cut_off_test.cc`: `ShadowCutOff.*`, `QuietShadowCutOff.*`; `tests/sim/unreachable_target_test.cc`:
`CutLink.BetweenOwnerAndShadowCostsProtectionOnlyForSeconds`; `tests/interop/test_brief_promises.py`:
`test_a_shadow_that_its_owner_cannot_reach_is_replaced_within_seconds`.

**Cost.** An idle stream between such hosts carries a ping every 200 ms each way, where it carried one every 750 ms.
