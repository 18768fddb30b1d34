# If the hosts restart as a customer changes its pair, the backbone loses that customer's live routes

Bug QR4, QJ5. Open. Effect: routing.

**Found by** an independent tester.

**How it shows.** Another PE, or a joined site, loses the customer's routes within a second of the fault, and lacks them until its router is back.

**Trigger.** `border_pair` is changed, and the customer and its former pair lose their hosts before the next pair has passed its routes on. Its router takes 8 s to call again.

**Cause,** as read. `list_clients()` in `controller/site/dispatch.cc` lists a customer for a former pair only while its owner's report names that pair, and the leader stores nothing of a move. So the restarted pair does not wait for it, and its End-of-RIB sweeps the only copies.

**Until it is fixed.** Change a customer's pair, by hand or by `perch spread`, only while it and the borders are `protected`.

**Test.** `tests/interop/test_former_pair_forgets_a_customer_too_early.py`, and the first test of `tests/interop/test_change_of_pair_in_a_restart_reaches_other_sites.py`.
