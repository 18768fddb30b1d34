# A change of pair that waits for a border's memory cannot be taken back

Bug TP7. Open. Effect: drain.

**Found by** an independent test of [pairs of borders](../pairs-of-borders.md).

**How it shows.** A VPN takes 46% of `borders.memory_mb`, and its head office goes to an empty pair. All four borders then say `border_lacks_routes`, and the customer stays on both pairs.
It does so too once it has its former `border_pair` again. No live route is withdrawn. By reading, the VPN's new routes are dropped meanwhile, and no other customer can move between the two pairs.

**Cause.** Each pair holds the customer's routes twice: from the customer, and from the other pair. Both drop some, so neither gives the other a receipt, and the way back needs one as the way there does.

**Considered, not tried.** Keeping no other pair's copy of a route that a border has from its PE. The copies would have to be asked for before the customer leaves.
Asking for no receipt on the way back is unsafe as things are: the first pair may have dropped some of the customer's own routes, to hold the other's copies. Either change alters rule 16, so `spec/pairs.pml` needs a limit on memory first.

**Until it is fixed.** Raise `borders.memory_mb` to twice what the pair's routes take, and the move ends.

**Test.** `test_a_move_that_waits_can_be_taken_back` in `tests/interop/test_going_back_among_pairs.py`.
