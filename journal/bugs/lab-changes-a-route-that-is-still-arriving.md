# Behind borders, a new customer was sent older states of its routes

Bug G511. Fixed. Effect: routing.

**Found by** `coming-and-going.yaml` with `--backbone borders`, which had 2 and 9 unexplained updates in two runs, and none in a third.

**How it showed.** Just after a customer was added, its routers got a route's new state, then its old one, and then the new one again.

`tests/scenarios/files/arrivals.yaml` makes that certain in the simulator, by slowing the host of border B:

| | unexplained updates |
| --- | --- |
| with borders, seeds 1 to 4 | 29, 23, 18, 16 |
| with direct peering | none |
| with borders, and the same customers there from the start; six seeds | none |

**Cause.** A sandbox has a path from each border. If one border's copy of a change came after the other's copy of the next, the route went back for a moment.
The lab leaves a route alone for 0.3 s after each change. It did not count the first announcement as one. With direct peering it need not, as a customer has arrived only when its sandbox has acknowledged both reflectors' tables.
Behind borders the acknowledgements are the borders', and one of them may have yet to pass the table on. A VPN that spans sites met this most often, since all that had changed far away meanwhile was changed at that very moment.

**Tried.** This was first taken for the lab's mistake, and routes from the backbone were left alone for 250 ms after a customer's arrival. That hid a wrong answer, and has been undone.

**Fix.** [The older copy is held back](route-goes-back-in-time.md).

**Test.** `tests/sim/test_simulate.py`: `test_a_new_customer_is_sent_no_unexplained_update_beside_a_slow_host`.

**Cost.** None beyond that fix's. The evidence of an unexplained update now says when its route last changed.
