# A recovery from a backup that was older than a pair of borders withdrew its customers' routes

Bug TP2. Fixed. Effect: routing.

**Found by** an independent test of [pairs of borders](../pairs-of-borders.md).

**How it showed.** A pair is added and a customer moves there. The controllers' disks are lost, and a backup from before the pair is restored. The customer's router lost all its routes, and the other PEs lost the customer's,
until the first pair had them again. With two routes that took 0.1 s. A backup that has the pair took the move back with no withdrawal.

**Cause.** A restore to an empty site deletes whatever runs that the backup lacks, and so deleted the pair while it had clients. Rule 14 of [the borders](../../src/border/rules.md#pairs) goes by the stored config, and there is none.

**Fix.** Hosts report a border's name and identity. A restore to an empty site stores the further pairs that run, with their ids, so that it is the case that worked. `perch restore` then waits until they have no clients, and lowers `borders.pairs`, under rule 14.

**Not chosen.** To put off the deletion is not enough: the restored `borders.addresses` by itself makes the customer drop its sessions to that pair.
The leader could remove the pair by itself, but would have to store that wish, and a pair that is left harms nobody.

**Cost.** `perch restore` takes as long as the move back. A pair still goes at once if no host of one of its borders is heard, or if a customer of the backup has one of their addresses.

**Test.** `test_a_recovery_that_takes_a_move_back_withdraws_no_route` in `tests/interop/test_going_back_among_pairs.py`.
