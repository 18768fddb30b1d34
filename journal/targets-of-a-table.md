# Which targets a border lists a table under

Topic: routes. Beyond 4,096 targets for one RD, and while memory is short, a peer outside adds only those that the site imports. The others are remembered as those of discarded routes are, so a new import brings a refresh.

## The problem

A border lists each table under its routes' targets, to find who wants it and to charge each VPN. Charging, reviewing a subscription and copying a table each visit the whole list in one step.
[One route of an ASBR](bugs/asbrs-targets-crash-hosts.md) made it 3.2 million long.

## Options

Only the last was built.

| | why not |
| --- | --- |
| Count each target's routes, and remove it with the last | It mends the case and not the kind: 8,000 prefixes that stay make the same list. One UPDATE that withdraws 800 of them would remove 320,000 targets. A subscription that is left with no target also misses a change of its peer's rules. |
| Visit the list in slices | Three visitors need a cursor each, and a charge that is half made has no place in the state that release 0.3.0 reads. |
| Refuse routes beyond a number of targets | It loses routes that are wanted, and the border would ask for them again for ever. |
| **List only what is of use** | |

A route from outside goes only to clients, so a target that no client imports does one thing: it spares a refresh if somebody comes to import it. That makes those entries a cache. The route keeps all its attributes.
The list is then no longer than 4,096 and the targets that the site has imported. A client's targets come from the site's config.

A cache must forget, which [the first version did not](bugs/dead-targets-fill-a-table.md). A full list now drops a few hundred targets at a time that no route has and no peer wants.
It finds them by reading the table's sources, and gives up once those have named 2,048, so a table that is truly full pays for no search that finds nothing.

The state has no new field. A source with fewer targets than its paths, and a discarded target, mean the same to 0.3.0.

## The other tables

| | was | now |
| --- | --- | --- |
| a peer's discarded targets | every one, until its next refresh | a 64th of the memory, and then a mark that stands for all. 0.3.0 overlooks the mark, and so asks for those routes only at its next refresh or session. |
| a peer's lacking targets | every target of a route that found no room | only imported ones. So a new target for each route no longer passes for a small VPN, which let a flood take all the memory. |
| an ASBR's filter | kept the targets that an empty table had shed, if that came back half way | sheds them too |
| a table's sources | as many as it has had at once, and charged | the same |
| a table's senders, unusable routes, aged RDs, memberships | bounded by the peers, or by limits of their own | the same |
