# A promotion undid an ACL that was in effect

Bug S8. Fixed. Effect: config.

**Found by** a review from outside, at d166386.

**How it showed.** A shadow heard only its gate. An ACL was applied and dropped packets, and the owner died 100 ms
later. The shadow was promoted, forwarded what the ACL denied, and the change was still shown as in effect.

**Cause.** The gate learned the owner's revision only from TCP segments. A filter acts without one, and segments wait
700 ms for a silent shadow.

**Fix.** [Rule 7](../../docs/ownership.md#the-rules): an owner acts on a revision only once its gate has noted it in a
`Serve`, and asks until it has. Merely telling the gate would leave the bug to one lost datagram. No term starts under a
host with less, even one that holds the mark. If all who knew the noted revision are gone, the next gate requires its
own. The model has the rule, and weakenings 18 to 20.

At first this lost packets if the owner was cut off just as the gate noted a change, as the shadow could not stand in
(seed 912810). The gate now holds the frames meanwhile: `tests/sim/unheard_serve_test.cc`.

**Test.** `tests/sim/config_after_failover_test.cc`: `AFilterThatIsInEffectIsNotUndoneByAPromotion`.
`tests/ownership/gate_fsm_test.cc`: `NotesConfigBeforeTheOwnerActsOnIt`. `tests/ownership/host_fsm_test.cc`:
`KeepsAskingItsGateToNoteNewConfigAndActsOnlyThen`, `DoesNotTakeOverWithConfigThatTheNextGateHasNotNoted`.

**Cost.** A change takes effect one round trip later, and not while the owner cannot reach its gate. A customer whose
only other host has missed a change stays down until that host, or another, gets it. `Serve` and `ServeAck` have one
more field, in every format.
