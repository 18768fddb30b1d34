# Config that a site shares

Topic: operating. Policies, prefix lists, ACLs and neighbour templates are stored once, in the site's record, and the leader copies into each
customer's config what that one uses as it sends it.

**The problem.** Every customer carried its own copy of the provider's filters. One more martian meant rewriting 2,500 customers.

## Where a reference is resolved

| option | verdict, by argument |
| --- | --- |
| In `perch`, as a macro | A change still rewrites every user, and the API lacks it. |
| When stored: each user's record holds a copy | One change is a transaction of 2,500 records, and a long list does not fit. |
| On the hosts | A second thing to keep in step between owner, shadow and the target of a move. |
| When the leader sends a config | Chosen. Hosts, gates, journals and copies know nothing new, and a host already keeps equal policies once. |

The objects are part of the site's config, so revisions, diffs, conflicts, trials, rollback and backups needed no code.

A reference is written `shared/NAME`. Letting a customer's own name hide a shared one reads better, but then deleting a policy silently switches
a neighbour to another. A shared policy may not add a route target, as it would give every user's consent to share that target.

## What the first attempt had, and this does not

That one gave each object a revision, so that only its users were sent a change, and let one owner on each host apply at a time. A change for
2,500 customers on 6 hosts took 21.5 s, all of it the leader's tick. Now any change of the site goes to every customer, paced only by the
streams, as site changes always did. A customer that uses nothing of it applies an equal config, which walks no table. Hosts already give walks
turns and replay first, so there was nothing left for a window to protect. `shared_policy_2500_s` in `scripts/bench` measures it.

## Templates

A neighbour must be able to set a key back to its default against its template. Making every field optional would have touched every reader.
Instead the reader notes which keys a neighbour with a template gave, and only those are printed. The other fields hold the template's values,
so the planner and the checks see the truth with no second copy. Filling them in again is harmless, so a template's change writes no customer's
record: the leader fills in its own memory, and a new leader what it reads.

The OpenAPI types state no defaults. Generated clients send them, which would override every template.

## Pruning and the provisioner

`--prune` is part of the one revision, so a rollback undoes it. It refuses a document with no customers, which is what a failed generator leaves.
With `based_on` it refuses to delete a customer that was stored later.

Roles were a ladder, but a provisioning system should not fence nodes, and the night shift should not delete customers. So the provisioner stands
beside the operator. It may send the site unchanged, so that what `perch get config` printed can be applied again. It has no rollback, which
would undo others' revisions and the site's.

## Unseen characters

The parser's complaint about a tab or a no-break space names neither. Replacing them silently would change passwords and descriptions. So once a
document is refused, the line of the problem and the two beside it are searched, and the character is named.
