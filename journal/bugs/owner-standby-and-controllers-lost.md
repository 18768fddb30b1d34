# An owner, its standby and most controllers fail at once, and the shadow cannot take over

Bug C1. Open. Effect: outage.

**Found by** a developer or a reviewer; which was not recorded.

**How it showed.** The gate and the shadow were well, and the customer was down until a leader was back. Before
[rule 8](../../docs/ownership.md#the-rules) the gate promoted the shadow by itself.

**Cause.** The gate has no pledge, and nobody is left to give one or to make a term. That the owner and the standby have restarted does not
help: they may have left the term first, for one that now runs on other nodes.

**Tried.** The gate now holds the owner's pledge in advance wherever one fault could do this: when the standby is silent, when it has had no
leader for 2 s, and when one rack holds the owner, the standby and the controllers' majority. A standby is kept out of the owner's rack if
that can be had. What is left takes the failure of three kinds of node, in more than one rack, within seconds.

While only members and controllers have a say, that cannot be mended without undoing [the mend for a gate and a shadow that are lost](gate-and-host-lost.md). Take three runs. In the first, gate and shadow fail. In the
second, owner, standby and the controllers' majority fail. In the third nothing fails, but the same two groups are parted, and both still reach the switches. The owner's group
receives the same in the first and the third, and the gate's group in the second and the third. So rules that go on in both the first and the second make two owners in the third.
Weakening 21 of the model is that pair of rules, and fails. A pledge held in advance only chooses which of the two waits.
One partition while there is no leader is that third run, and stops the customer too. A further witness that grants to one side only, such as a majority of the other nodes, would tell the runs apart. It was not built.

The mend caused this bug, and stays because the old bug was worse. That one took two failures, and this one takes at least four. That one lasted until an operator fenced a node, in a site
that was otherwise well. This one ends by itself when the controllers return, which the operator must see to anyway. The mend also caused [B15](move-to-a-lost-standby.md) and
[B16](one-way-cut-catches-a-pledge.md), which are fixed, and [C4](partition-swallows-a-pledge.md), which takes one partition that forms in steps within milliseconds.

**Test.** `tests/sim/two_members_lost_test.cc`: `TheShadowTakesOverFromOwnerAndStandbyIfTheControllersWereLostFirst`,
`TheShadowTakesOverWhenTheOwnersRackLosesPower`. Expected to fail: `TheShadowTakesOverFromOwnerAndStandbyIfTheControllersAreLostWithThem`.

**Cost.** While a pledge is held in advance, the loss of the gate and the shadow needs a fence, as it did before rule 8. With two racks, that is the loss of the one that has
the minority of the controllers. If a rack takes the owner, the standby and only the leader with it, and gate and shadow share the other ([otherwise](rack-with-owner-standby-and-leader.md) the pledge is held), its packets [wait for the election](owner-standby-and-leader.md).

**Until it is fixed.** Bring a majority of the controllers back. With an I/O node in each of three racks, no standby shares its owner's.
