# A shadow that its owner cannot reach is called in step for 2 s, and then kept for a minute

Bug K16, N13, Q13. Open.

**How it showed.** With only the link between owner and shadow cut, the customer was `protected` for about 2 s more, and had no new shadow
for 63 s, though hosts were free.

**Cause.** The planner reads the owner's silence about its shadow, which real hosts never report: they watch only I/O nodes. The scripted
hosts of the controller's tests do report it, which hid this.

**Tried.** No fix has been tried yet.

**Test.** Expected to fail: `tests/sim/shadow_cut_off_test.cc`: `ShadowCutOff.IsNotCalledProtectionOnceTheOwnerHasGoneOnAlone`,
`ShadowCutOff.IsSoonReplacedSoThatNoOldCopyIsPromoted`; `tests/sim/unreachable_target_test.cc`:
`CutLink.BetweenOwnerAndShadowCostsProtectionOnlyForSeconds`; `tests/interop/test_brief_promises.py`:
`test_a_shadow_that_its_owner_cannot_reach_is_replaced_within_seconds`.

**Until it is fixed.** After a cut between hosts, wait for a minute and for `protected` before you take anything else down.
