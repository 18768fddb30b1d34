# A border's share of its host

Topic: routes. A host gives a border as much of its long work as all its customers together, for each of replay, copying and routing.

**Problem.** A border took turns like any customer, though it handles every route of the site. Beside a hundred busy customers it had a hundredth of the time.
In `noisy-neighbour` behind borders, on a saturated machine, a border's copy of 25 MB took 11 s, the drain 33 s, and a quiet customer's route 7.6 s.
A border's shadow that falls behind is worse, as a crash then resets a session of every customer.

| option | |
| --- | --- |
| Hosts of their own | A site of under four hosts has none to spare. |
| Always first | One customer's flood of updates would then take whole hosts, by way of the borders. |
| A weight by its number of clients | That is nearly the same in a large site. |
| **A queue of its own for each kind of work** | Chosen. It needs no new number, and customers keep half the time. |

**Cost.** A customer on a border's host can get half the time that it had, while that border is busy.

**Not measured.** `tests/host/scheduler_test.cc` shows the share, and `noisy-neighbour` passes with it in the simulator. It was not played there without the change, nor again in real time, so the gain is argued.
