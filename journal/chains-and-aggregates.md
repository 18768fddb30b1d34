# Chains and aggregates

Topic: routes. A chain of policies is written out as one policy before a sandbox sees it. An aggregate remembers one longer route, and does not count them.

**Problem.** A customer that comes from a chassis has policy chains, terms that match static routes or a local preference, relative preferences, tagged static routes and aggregates. `perch apply` refused each.

None of the options that lost was built; they lost on paper.

## Chains

| option | |
| --- | --- |
| Run the policies in turn | Narrowing, the caches of outcomes, the digests and the cost model all know one policy. Each would need a loop, and a later policy would see an earlier one's edits, which no term does today. |
| A term that calls a policy | The same, with recursion to bound. |
| **One policy with all the terms** | Chosen. The controller writes it out when it makes a sandbox's config, as it copies shared policies. It has the limits and the cost of one policy. A customer that uses a policy in two chains holds its terms twice. |

The stored field is still one string, the names with commas between them. No name has a comma, so a config without chains has the bytes that it had.

## Aggregates

| option | |
| --- | --- |
| Count the longer routes | The count must be rebuilt by a walk for each new aggregate, and be right in a copy that is half made. |
| **Remember one** | Chosen. A search starts only when that route goes, and ends at the first other, a slice at a time. The aggregate stays meanwhile, so churn does not flap it. |

Other PEs' routes do not count, or two PEs would keep each other's aggregates alive, and draw packets that they can only discard.

## A relative preference

It has a key of its own. YAML reads `+20` as 20, so `local_pref: +20` has long meant something else.
