# A recovery from a backup that is older than a pair of borders withdraws its customers' routes

Bug TP2. Open. Effect: routing.

**Found by** an independent test of [pairs of borders](pairs-of-borders.md).

**How it shows.** A pair is added and a customer moves there. The controllers' disks are lost, and a backup from before the pair is restored. The customer's router loses all its routes, and the other PEs lose the customer's,
until the first pair has them again. With two routes that took 0.1 s. A backup that has the pair takes the move back with no withdrawal.

**Cause.** A restore to an empty site deletes whatever runs that the backup lacks, and so the pair, while it still has clients. Rule 14 of [the borders](../src/border/rules.md#pairs) goes by the stored config, and there is none.

**Considered, not tried.** Letting a border that the backup lacks run until it has no clients. The restored site has neither its address nor its sessions to the first pair.
By reading, to put off the deletion is not enough: the restored `borders.addresses` by itself makes the customer drop its sessions to that pair (`Speaker::wanted_peers`), and the first pair drop its own.
So the restore must first store the site with the pairs that run, and remove them when they have no clients. For that, hosts must report a border's name and address. Of a sandbox that it does not know, the leader keeps only the id.

**Until it is fixed.** Make a backup after each change of `borders.pairs`.

**Test.** `test_a_recovery_that_takes_a_move_back_withdraws_no_route` in `tests/interop/test_going_back_among_pairs.py`.
