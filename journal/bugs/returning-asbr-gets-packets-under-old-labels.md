# An ASBR that has restarted is sent packets under its old labels

Bug QC1. Open. Effect: routing.

**Found by** an independent tester.

**How it shows.** Flows leave the backup and return to the restarted ASBR for 1 to 2 s, under the labels from before. If it has given those out anew, the packets can reach another VPN.

**Trigger.** Two ASBRs have 200,000 routes each. One restarts without its forwarding state, and is back after 4 s with no routes yet. While it stays away it is sent nothing.

**Cause,** as read. `Border::review_asbrs()` in `border/border_asbrs.cc` takes `lost_asbr` back as soon as it reads End-of-RIB. That notice overtakes the withdrawals that the sandboxes are still owed.
After 15 s or more away, `late_clients_until` hides this for 10 s.

**Until it is fixed.** Give an ASBR `shutdown: true` before you restart it, and take that off only when its routes have left the sandboxes. Nothing helps if it crashes and is back within seconds.

**Test.** `tests/interop/test_returning_asbr_gets_packets_under_old_labels.py`.
