# Take away first, then give

Topic: routes. What a revision adds stays dark until all that it or an earlier one removed has left the sandbox and its gate. The sandbox needs to know nothing of sales or tenants for that.

## The problem

A config takes circuits and sessions away at once, but routes only with a walk of the table, and PEs only after 120 s. What it gave came at once. So one change that did both let its halves meet:
[a sale](bugs/sale-leaks-in-place.md), its rollback, [a renumbered site of origin](bugs/first-table-has-old-tags.md). The catalog guessed from an edit's shape whether it was a sale, and that guess was rebuilt three times.
The exporter had three tests of its own for whether a sweep was a revision's, and each had a hole.

## The rule

A circuit is the unit of a party. Every packet goes between two ends, circuits or PEs, that one and the same revision has. Every announcement is of a path, and by a view, that one and the same revision allows.

| part | how | without it; the figures are from `tests/bgp/take_away_first_test.cc`, with that part alone taken out |
| --- | --- | --- |
| a first table | does not move during the walk | the buyer's router is sent 29,227 of the seller's 40,000 routes |
| a sweep | stays behind the walk, for flushed and discarded paths too | the seller's routes go out under the buyer's target, and a refresh sends 5,130 of 20,000 back to their site |
| a change ahead of a sweep | waits unless it is the present offer, and both views render it alike | the buyer's routes go out under the seller's target |
| a new circuit, in the sandbox | `Ledger::dark_circuits`, until the walk ends | packets both ways |
| a new circuit, at the gate | is punted until the table has been through the last config that removed something | the gate has a config before its owner, and forwards by the old routes |
| a PE | is revoked when the config no longer imports its last route | packets for 120 s |

## Options

| option | why not |
| --- | --- |
| Apply what two configs have in common, and then the new one | It needs a meet of any two configs, policies included, and a revision that nobody stored. The gate, which has the new config first, would still need its own rule. |
| Stop all export until the walk has ended | Simpler to state. But every route that the walk tags anew would lie in every swept peer's backlog, at 24 bytes each, where a sweep that trails the walk keeps few. |
| Keep a new import target's PEs unknown during the walk | They reach only circuits that the same revision has. It would also delay a new PE of a VPN that stays, and the last release would crash on a PE that has routes and is not known. |
| Have the owner name the dark circuits to its gate | An owner of the last release names none, and a replacement does not know which circuits the gate's last routes are older than. |
| Drop at the gate, in place of punting | A node cannot tell what the configs before its first had, so a new gate must doubt every circuit while its table is older than its config. A punt then loses nothing. |
| Revoke every PE without a route at any narrowing | A partner that is restarting would be cut off by another's removal. So a PE in its grace keeps the targets and the tenant of its last route. |
| Revoke a PE as the walk removes its route | A border that is told of the lost target withdraws that route before the walk gets there, and it looks merely withdrawn. |

The walk is counted apart from other revisits (`revision_laps`), or a next hop that flaps would keep a circuit dark for ever.

## Cost

- A new circuit or session waits for the walk, if there is one.
- Ahead of a sweep, a route whose attributes the revision changes is announced when the sweep comes, and not at once.
- A ninth unfinished sweep used to wait, while the eighth went on by an earlier config's view. Our first answer withdrew what that view would send otherwise than the latest, which interrupted wanted routes.
  Now sweeps stack without a bound. Each that stays has moved, and less far than the one before, and its policy counts toward the customer's memory. Release 0.2.1 takes no customer over while a peer has more than eight.
- A PE that has no route is judged by [the last one that it had](bugs/new-policy-ends-a-pes-grace.md), which is kept for its grace.
- A handover to or from 0.2.1 in the middle of a walk forgets what was dark.
