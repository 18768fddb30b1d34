# The key of any host could take down any customer

Bug X6, M2. Fixed. Effect: security.

**Found by** a review from outside, at d166386.

**How it showed.** One `LeaveAck` from a host with no part in a customer left it down after its owner's second crash,
although the key had been revoked. One report made the leader record a failover that never happened.

**Cause.** A gate took the revision of any sender's `LeaveAck`, and passed it on. The leader checked neither the role
nor the seat of a node that reported. A follower took chunks from any stream.

**Fix.** Gates take a host's signals only for terms that name it, and no mark of a later epoch. A member may still lie
about a revision, so gates report the one that they have noted, and the leader corrects any that it never assigned. The
leader takes gates' reports only from I/O nodes, an epoch only from the node that has the seat, a customer's size only
from hosts that it has given the customer, and no word that a process is gone while that process reports. Chunks count
only on the stream that asked for them. An I/O node may still ask anybody to leave a term, as one that is cut off cannot
know the asker.

Eras and VNIs have [their own page](forged-numbers.md). So do the keys of a customer's own hosts: an owner's can
[send any label](owner-sends-any-label.md), and a shadow's can [claim a promotion](shadow-claims-a-promotion.md) if its gate is silent.

A second attack found more. A host could blame a crash on a customer that it never had, and join as that customer's
solo, which got it the config. Now a crash counts only for a process that was given the customer, and a solo joins only
if it was ordered. A host's word that a process has ended counts only if they share a term.

**Test.** `tests/security/test_bystander_host.py`. `tests/controller/bystander_test.cc`. `tests/host/follower_test.cc`:
`TakesChunksOnlyFromTheHostThatItAsked`. `tests/ownership/gate_fsm_test.cc`: `TakesARevisionFromNobodyButTheOwner`,
`ForgetsARevisionOnceTheLeaderShowsThatItWasNeverAssigned`, `TakesNoMarkOfALaterEpoch`.

**Cost.** A false revision is corrected only after 5 s, as a leader that was replaced would call a true one false. A crash
is not counted if its term is forgotten and the leader changes before the host is back.
The leader may learn up to 500 ms later that a process is gone. `GateReport` and `Assign` each have one more
field.
