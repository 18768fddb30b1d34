# A gate's move to a standby that had just failed with the owner kept the shadow from taking over

Bug B15. Fixed. Effect: outage.

**Found by** the audit.

**How it showed.** In the audit, an owner and its standby lost power together, and a move of the gate to that standby was asked for within 0.3 s. The customer was down until the two
came back, and its sessions were reset. Gate, shadow and controllers were well. [The mend for a gate and a shadow that are lost](gate-and-host-lost.md) had caused this.

**Cause.** The gate had no pledge, so the shadow needed a new term. But the leader had committed one whose gate and owner were the two silent nodes. By rule 8 they could have started it by themselves.

**Fix.** The leader commits such a term only once the owner reports that it is pledged to the gate, and has the gate keep that pledge until the move is over. If the two fail before that, there is no such term. If
they fail after it, the gate promotes the shadow by itself.

**Test.** `tests/sim/two_members_lost_test.cc`: `AMoveToTheLostStandbyDoesNotKeepTheShadowFromTakingOver`, `TheShadowTakesOverFromOwnerAndStandbyThatAreLostAsTheGateMovesThere`.

**Cost.** A move of a gate to its standby takes two more round trips, before any frame is held. A gate and a shadow that are lost during those need a fence. If owner and standby fail after the term is committed, the customer is served, but gets no
new shadow until one of them is back or fenced. Both are cases of [Q2](gate-and-host-lost.md): a pledge is out, or the gate and the owner of a committed term are silent.
