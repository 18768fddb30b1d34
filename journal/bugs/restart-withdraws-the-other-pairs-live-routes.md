# After all hosts restart, an office loses the live routes of one on another pair of borders, or in a joined site

Bug QR1, QJ2. Open. Effect: routing.

**Found by** an independent tester, twice.

**How it shows.** About 3.5 s after the fault its router is sent withdrawals of those routes, and its packets to them are lost until the absent router is back. It showed in 4 of 6 restarts with two pairs, and in 6 of 7 with two sites.

**Trigger.** An `external` VPN is on two pairs, or in two joined sites, and there is a reflector. The hosts of both restart. One router takes over 3 s to call again, and forwards all the while.

**Cause,** as read. A restarted border calls `presume_joined()` only for its own peers. Until its sibling has spoken, `Border::review_joined_sites()` in `border/border_losses.cc` takes the sibling's peer to be apart, and accepts the reflector's stale copies that came by it.
The sandbox takes those for fresh routes. When the sibling speaks they are withdrawn, and the last routes go with them.

**Until it is fixed.** Keep an `external` VPN's customers on one pair of borders, and do not restart the hosts of two joined sites at once.

**Test.** `tests/interop/test_restart_withdraws_the_other_pairs_live_routes.py` and `tests/interop/test_two_restarting_sites_withdraw_live_routes.py`. Both show it only in most runs.
