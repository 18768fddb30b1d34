# The rules of restarts, and their model

Topic: failures. Promise 4's times come from one header, and the restarting side has numbered rules and a Spin model. Sandboxes and borders share the rules, and not yet the code.

## The problem

Thirteen literals from 100 to 120 s, in five libraries, all meant promise 4, and three constants were defined twice. The rules were spread over `bgp/recovery.cc`, `bgp::Peer`, `border/restart.cc` and `border::Peer`,
and each of the last fixes there had bred another bug. Nothing checked that the times add up.

## What was done

`base/retention.h` derives 115, 110, 80 and 75 s from three choices: the promise, 5 s for a delivery, and a replacement's 30 s. No value changed. The two `kDatesAgreeWithin` proved to be
different things, the gate's dates and the leader's, and have two names now.

[The rules](../docs/restarts.md) all follow from one fact about each peer, that it may hold dead routes since T, and one sum: T's age plus the session's offer must stay within the promise.
`spec/restart.pml` has one route, one peer and any number of losses, in ticks of 5 s. Each search has under 20,000 states.

| the model showed | so |
| --- | --- |
| The existing rules hold for sandboxes and both borders, and each is needed. | They stayed. |
| To pace B's renewed session breaks the promise. That had been the obvious fix for [LX2](bugs/renewed-offer-floods-the-reflectors.md). | B keeps the reflector's withdrawals through that reset. |
| The sum holds for any short offer, if End-of-RIB moves with it. | [R42](bugs/minimum-hold-time-loses-old-routes.md) |
| A receiver that is told the age needs no split of the 110 s. | [DL3](bugs/absent-office-and-lost-border-a.md) |
| The sum is kept only by replacements, and not after a cut or over a slow link. | [RW1](bugs/sender-lost-while-it-tells-a-peer.md), which is open |

## What was not done

The aim was one class for T, owned by both kinds of peer. A border's peer has it already, as `end_of_rib_by_`. A sandbox's has it in three fields, for a recovery, a resumption and a reset, and
they differ on purpose: after a reset it makes the whole offer, and allows 100 s. That difference is RW1. One class would either keep the three cases inside it, or decide RW1 by making every
reset cost a short offer. All three fields are also saved state that release 0.2.1 must read. So the code is still in two places.

The model does not have the pair of borders, a sandbox's own stale routes, or whether live routes are kept. `tests/border/drawn_losses_test.cc` has those.
