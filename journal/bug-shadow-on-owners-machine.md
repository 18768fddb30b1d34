# A shadow in a solo on its owner's own machine counts as protection

Bug N10. Open.

**How it showed.** After one strike, a drain or a move left the owner on `host-0` and the shadow on `host-0+1`. Losing that machine reset
the sessions.

**Cause.** Placement and the test for protection compare nodes, and a solo is a node of its own.

**Tried.** No fix has been tried yet.

**Test.** Expected to fail: `tests/interop/test_drain_targets.py`: `test_a_shadow_in_a_solo_on_its_owners_machine_is_no_protection`.

**Until it is fixed.** After moving a customer that has a strike, check that its owner and shadow are on different machines.
