# BFD can fall before a lossy path to a switch is given up

Bug H9. Limit. Effect: routing.

**Found by** a developer or a reviewer; which was not recorded.

**How it showed.** In the simulator. If the other I/O nodes had lost packets to that switch 3 s earlier, a gate kept its own lossy path for about 7 s, and sessions were reset in 99 cases of 144.
With no such earlier loss, BFD at 3 x 100 ms fell first in 43 cases of 680, and at 3 x 300 ms in one.

**Cause.** A gate left only for a path that was clean, which a path is again only after 10 s without loss. And loss has to be seen before it can be acted on, which the first three lost BFD packets may not allow.

**Tried.** Seven settings of how much evidence is needed. Less of it [moves gates by chance](shared-loss-moves-gates.md).

A standby that is not yet clean now vouches against a gate that loses half, or has fallen silent. It must have had 50 answers in a row, and must have been probing in a burst throughout the gate's spell. That removes most of the first cause, and none of the second.

| in the simulator | before | without the burst | now |
| --- | --- | --- | --- |
| Resets with BFD at 3 x 300 ms, when the gate loses 10 to 70% each way, 0.1 to 8 s after the others | 173 of 220 | | 10 |
| The same at 50% and after 3 s, with BFD at 3 x 100 ms | 20 of 20 | 6 | 15 |
| Runs of a minute in which a gate moved, though the switch lost 20 to 70% for every node | 31 of 360 | 58 | 30 |

Those rules have since given way to [a comparison probe for probe](../probes-on-a-budget.md), which ignores earlier losses. The second cause remains: to leave a path that loses half each way takes 250 ms on average.
The gate now [sends BFD twice](one-dead-link-of-many.md) from the first lost probe, which helps on the way out. What the router sends it cannot repeat, and to wait longer for that would break the agreed detection time.

No design can remove that. A path that loses at random may lose three of the router's packets in a row, and before them nothing else. Until the detection time ends, the site
has then received just what it would have if the router's BFD had died, and in that case RFC 5880, 6.8.4, has it end the session. The router sends each packet once, by the path that its switch chooses.

**Test.** `tests/sim/lossy_link_test.cc`: `LossyLink.ToASwitchIsGivenUpBeforeBfdNoticesThoughTheOtherNodesHaveJustBeenLossy`, `ASwitchThatLosesMuchForEveryNodeAgainAndAgainMovesNoGate`.
The first of those also runs under `LossyLinkUnderFastBfd`, whose `ThatLosesOnlyTheRoutersBfdPacketsHarmsOnlyWhileItDoes` bounds the harm.

**Cost.** None.

**What to do.** Use BFD at 3 x 1,000 ms or slower where uplinks are known to degrade rather than fail.
