# A gate and its owner crash together, and the customer is down until somebody fences them

Bug Q2. Limit. Effect: outage.

**Found by** a review from outside, at d166386.

**How it showed.** A gate and either host were killed. The customer was still down after 124 s, with the other host, the standby and the
controllers all well, and nothing was withdrawn until the peers' timers ran out.

**Cause.** A term was dead only by the word of its gate or of both hosts, as the gate and either host could be serving by themselves. A
refused connection is no proof.

**Tried.** The loss of the gate and the **shadow** is mended, by rule 8 of [ownership.md](../../docs/ownership.md#the-rules). The gate lets the
shadow out only on a pledge of the standby's or the owner's. So those two, having left unpledged, know that it never will. The leader names a
new gate within a second, and the owner keeps the sessions whose BFD allows that.

For the gate and the **owner** no rule exists. Promise 5 has them go on forwarding when they are cut off together with the peers, for as long
as that lasts, so they act on nobody else's word. Let the partition cut every path between the two sides, those through switches and the core's gateways too, while each side still reaches some peers.
So whatever the design, the shadow, the standby and the controllers receive exactly the same in that partition as
after the two crashes: answers to their probes, and from gate and owner nothing, or refusals that a firewall can send. Whatever they do in the one case they do in the other. To serve makes a
second owner. So does an explicit withdrawal, which must be sent from the customer's address, and would end the sessions of an owner that
is serving. Weakening 28 of the model is that rule, and fails. A lease from a witness beyond the core would end the wait, but stop a living pair that has lost that witness, against promise 5.
A border withdraws the customer's routes from the backbone, and its own routers drop theirs by the timers that we offered, both within 120 s.

The same argument holds for a gate and a shadow that are lost while a pledge is out: after a promotion; within 400 ms of a doubt of
the owner, a silence of the standby or a time without a leader; and where one rack holds the owner, the standby and the controllers' majority, or [any controller](rack-with-owner-standby-and-leader.md). A partition that
swallows a pledge has [its own page](partition-swallows-a-pledge.md).

**Test.** The harm is bounded by `ACustomerWhoseGateAndOwnerStaySilentIsWithdrawnByTheDeadline` in `tests/sim/borders_test.cc`, and by `TheShadowForwardsAsSoonAsGateAndOwnerHaveRestarted` in `tests/sim/two_members_lost_test.cc`; `tests/ownership/pledges_test.cc`; weakenings 21 to 28 in `tests/spec/test_model.py`.
`tests/interop/test_brief_promises.py`: `test_a_customer_is_served_again_after_its_gate_and_one_host_have_crashed`, whose case `owner` is
expected to fail.

**Cost.** An owner and a standby that are lost within 50 ms of each other now need a controller, where the gate used to promote by itself.
That cannot be avoided: if gate and shadow could go on alone, owner and standby never could. With a leader the shadow then takes over at the
usual time and keeps the sessions, but does not stand in before. [Without one](owner-standby-and-controllers-lost.md), the customer is down. A
stand-in begins a round trip later. Gates and standbys exchange heartbeats. There are two new signals, a field in `LeaveAck` three in reports and one in `Assign`.

**What to do.** With I/O nodes in only two racks, or no leader, this also holds for a gate and its shadow. Have the service manager restart `perchd`, which gives the proof after a crash. For machines that fail, configure the
power-status hook, or run the `perch fence` that the status gives.
