# `local_as` on one of an office's two lines hides an AS loop

Bug RT10. Fixed. Effect: routing.

**Found by** an independent test of routing, RT10.

**How it showed.** A router learned another office's route over a line with `local_as: 777`, and sent it back over a line without. There it won, and flapped without end. Half the packets between two other offices were lost.

**Cause.** `local_as` is sent in place of the site's AS, and a neighbour's routes are searched only for the site's AS and that neighbour's own `local_as`.

**What was considered.**

| option | why not |
| --- | --- |
| Search every path for every neighbour's `local_as` | In a migration that number is often still a real network's, whose routes a stored customer would lose at the upgrade. |
| Search for a neighbour's AS followed by its `local_as` | A hub that has the offices' AS, and passes on the real network's routes, sends just such paths. |
| Give those paths a local preference of 0 | The echo would still beat a floating route or the Internet's, and so flap. |

**Fix.** If a sandbox's lines do not all show the same AS, a route that leaves under a `local_as` gets the community `origin:ADDRESS:0`, with the sandbox's address. Its neighbours' routes that have it are filtered as an AS loop, unless `allowas_in` is set.
So only true echoes are lost. A sandbox that is taken over from 0.2.0 sends those lines its routes again.

**What it does not cover.** A router that removes extended communities, and a line at another PE. There, give all of an office's lines the same `local_as`.

**Test.** `SentUnderALocalAsAreNotTakenBackOnAnotherLine` in `tests/bgp/routes_test.cc`, and `tests/interop/test_local_as_hides_a_loop.py`.

**Cost.** Up to eleven bytes in each UPDATE on such a line. Its routes are all sent again when the lines come to differ or to agree.
