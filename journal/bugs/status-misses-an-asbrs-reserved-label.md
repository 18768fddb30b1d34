# The status is healthy though all of an ASBR's routes have a reserved label

Bug QC6, QP7. Open. Effect: status.

**Found by** an independent tester, twice.

**How it shows.** Every sandbox filters the routes, and `perch status` lists no problem. A wrong next hop does give `asbr_unfit`.

**Trigger.** The ASBR's routes have a reserved label, such as 3, as from an FRR with no `label vpn export`.

**Cause,** as read. `Peer::on_update()` in `border/peer_input.cc` notes only stacks of labels and next hops as unusable, and stores such a route as good.

**Until it is fixed.** When you add an ASBR, see in `perch show routes CUSTOMER` that its routes are used. Its labels must be 16 or more.

**Test.** `tests/interop/test_status_misses_an_asbrs_reserved_label.py`.
