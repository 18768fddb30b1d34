# After both borders had restarted, sandboxes withdrew live routes for up to 10 s

Bug BL2. Fixed. Effect: routing.

**Found by** the work on [BL1](both-borders-lost-overloads-the-hosts.md), whose lost packets had not been traced.

**How it showed.** Two customers with 400,000 routes each, 1,000 changes a second, and all four hosts of the borders killed. Each customer lost packets for 7 to 10 s, from 15 or 17 s after the fault.
Their routers were sent 565,000 updates that no change explained. The lab printed that number, but no scenario set a limit to it.

**Cause.** Under churn, one border is soon found to lag. All that it sent again then counted as new routes, and waited as possible echoes ([rule 7](../../src/border/rules.md)). Each took the place of that border's stale copy, which left only the other's in use.
If the one that lagged was the first to end its table, the other's stale copies went too, and whatever was still held back was out of use until its hold ended.

**Fix.** A route does not wait while a stale copy of it is in use. It cannot come back, as it has not gone.

| one run each, on four busy cores | packets lost | updates to routers | hosts' CPU, s | slowest change, s |
| --- | --- | --- | --- | --- |
| before, with BL1's queue | 1,089 | 564,812 | 83 | 25 |
| after | 0 | 0 | 55 | 13 |

**Wrong guess.** BL1 took the 130,000 holds for right, and only the walks that end them for too dear.

**Cost.** If only the other border's stale copy is left, a lagging border's older copy counts at once, and not after 10 s. The model has no lost sessions, so it does not cover this.

**Test.** `BothRestart` in `tests/routing/border_pair_test.cc`, and `tests/scenarios/test_both_borders_lost.py`.
