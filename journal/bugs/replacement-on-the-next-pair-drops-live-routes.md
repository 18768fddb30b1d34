# A customer that loses both hosts as it changes its pair loses all its VPN's routes for a moment

Bug QR2, QJ5. Open. Effect: routing.

**Found by** an independent tester.

**How it shows.** Its router loses all 50,001 routes of the other office for 0.2 to 0.4 s, and packets are lost for that long. The gap grows with the table. It is the same if that office is in a joined site.

**Trigger.** `border_pair` is changed, and the customer's owner and shadow are lost before the next pair has fetched the VPN's routes. A change that is applied while they are already silent will do.

**Cause,** as read. `Peer::can_end_routes()` in `border/peer_output.cc` waits for missing tables only if the border itself is restarting. One that hears a target for the first time asks the other pairs for it, but sends End-of-RIB at once. The replacement has no session to the former pair, and takes that for the whole backbone.

**Until it is fixed.** Change a customer's pair, by hand or by `perch spread`, only while it is `protected`.

**Test.** `tests/interop/test_replacement_on_the_next_pair_drops_live_routes.py`, and the second test of `tests/interop/test_change_of_pair_in_a_restart_reaches_other_sites.py`.
