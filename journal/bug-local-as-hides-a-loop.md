# `local_as` on one of an office's two lines hides an AS loop

Bug RT10. Open. Effect: routing.

**Found by** an independent test of routing, RT10.

**How it showed.** A router learned another office's route over a line with `local_as: 777`, and sent it back over a line without. There it won, and flapped without end. Half the packets between two other offices were lost.

**Cause.** `local_as` is sent in place of the site's AS, and a neighbour's routes are searched only for the site's AS and that neighbour's own `local_as`.

**What was considered.** To search for every neighbour's `local_as` is a small change. But in a migration that number is often still some real router's, whose routes a stored customer would lose at the upgrade. It would also miss a line at another PE. No fix was tried.

**Until it is fixed.** Give all of an office's lines the same `local_as`, or reject paths with it in the import policy of the others.

**Test.** `tests/interop/test_local_as_hides_a_loop.py`.
