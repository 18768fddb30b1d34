# A shadow's stolen key could claim a promotion while its gate could not deny it

Bug C2. Fixed. Effect: security.

**Found by** a review.

**How it showed.** One report from a shadow that it served made the leader depose a working owner. One `LeaveAck` made the standby start under that shadow, beside a gate and an
owner that still served. A relative needed no promotion: a shadow that set `handed_over` was taken to speak for its gate.

**Cause.** A promoted shadow speaks for both hosts (rule 6), and only its own word showed that it had been promoted.

**Tried.**

| | |
| --- | --- |
| Wait for the gate or the owner to confirm it, while either is heard | Built, and now removed. A standby that hears only the shadow must still start, or a customer whose owner and then gate fail stays down. So the thief had only to wait for a partition. |
| The term holds the hash of a secret, which the gate reveals on promotion | Not built. It costs only a hash. But the leader must store a secret for each gate of each term, or ask the gates before it commits one, and terms from etcd's older records have none. |
| **The gate signs the promotion with its node's key** | Chosen. The certificate travels with the signature, so nothing is stored or handed out in advance. |

**Fix.** A `Serve` at a shadow's epoch carries the gate's signature over its incarnation, the customer and the epoch. The shadow shows it in its `LeaveAck` and its reports. A host is believed about an epoch
only if that is its own, and about a shadow's only with the signature or the gate's own word. The model now lets a shadow claim any promotion for which a `Serve` was sent. It holds, in 9,153,313 states.

A host that is not believed has left all the same, but says nothing of what it wrote, like one that is gone (rule 3). The first version ignored its answer, which let a liar block a failover that the
old code completed. To take it for a host that wrote nothing would be unsafe if an honest proof ever failed, as with an expired certificate. A revoked certificate passes, so that revoking a failed gate resets no session.

**Test.** `StandbyOfALyingShadow` in `tests/ownership/standby_test.cc`, and `ShadowsKey` in `tests/controller/bystander_test.cc`.

**Cost.** A signature takes the gate 32 µs for each promoted customer. A check takes 0.4 ms (`security_bench`, on a busy machine), and is made only if the gate has not said the same itself. A failover after
a promotion takes a round trip less. A site without certificates checks nothing, as anybody can speak as the gate there.
