# Sharing a route target

Topic: routes. Customers on one route target name each other for that target, and a target that is given up is held for 120 s.

## The problem

A route target pasted from another customer of the same site was accepted, and the newcomer's /25 took that customer's
traffic. Only `perch` looked at targets, and only between sites. Sharing is also how extranets and hubs are built, so it
cannot simply be refused as a repeated VNI is. The options below were argued; only the chosen one was built.

## How the config says it

| | why not |
| --- | --- |
| A flag on the request, as `--share-targets` is between sites | It is not in the config, so a rollback or a restore cannot be checked. |
| A list of targets that are "shared", or a VPN's name | Pasting the whole `vpn` block pastes the consent too, and that is the likeliest mistake. |
| A list of partners for each customer | Whoever imports a public service must admit all its other users, and would thereby open its private target to them. |
| **Partners for each target, named by both sides** | Chosen. No edit of one customer alone can join it to another. |

Every pair of users counts, not only an exporter and an importer: two exporters of one target meet at an importer in
another site. A hub's spokes therefore name each other, which would be quadratic to write, so a name may end in `*`. The
check tries each distinct list once, and so is linear in the spokes.

A target that a policy adds counts as used. We nearly missed that: `add_communities` reaches the backbone just as
`export_targets` does.

## Where it is checked

In the catalog, through which every apply, rollback, restore and deletion passes in turn, against the leader's own
state, which includes edits that are not committed yet. So two requests at once need no further mechanism.

## A target that changes hands

The stored config is not the whole truth. An owner may not have heard of a change, and reflectors keep the routes of a
dead sandbox for up to 120 s. A customer that took the target at once would import those routes.

A VNI is free once the gates have heard. A target could be freed as early when the sandbox has surely withdrawn its
routes, but the leader cannot know that: a Cease can be lost, and a sandbox that has just restarted has routes from its
earlier life at the reflectors. So one rule holds for all cases: 120 s after the gates have heard and, unless the
customer is deleted, its owner runs the new config. The time is not stored; a new leader starts it again, which errs on
the safe side and needs no clock that two leaders share.

The price is a wait of two minutes to reuse a target under another name. The same name need not wait, which keeps the
rollback of a deletion quick, and neither need a successor that the old customer had named.
