# A shadow in a solo on its owner's own machine counted as protection

Bug N10. Fixed. Effect: status.

**Found by** a review from outside, at d166386.

**How it showed.** After one strike, a drain or a move left the owner on `host-0` and the shadow on `host-0+1`. The
customer was called protected, and the loss of that machine reset its sessions.

**Cause.** Placement and `has_shadow_in_step` compared nodes, and a solo is a node of its own.

**Fix.** They compare machines. An owner that is sent to its shadow's machine leaves its old copy as the shadow, and a
shadow on its owner's machine is replaced as a lost one is.

**Test.** `tests/interop/test_drain_targets.py`, `test_a_shadow_in_a_solo_on_its_owners_machine_is_no_protection`.

**Cost.** With two hosts, the drain of one is blocked for such a customer, as it is for any other.
