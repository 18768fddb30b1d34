# Taking one of two ASBRs out of the config loses its flows for seconds

Bug QC2. Open. Effect: routing.

**Found by** an independent tester.

**How it shows.** Packets are lost for 2.2 to 3 s, though the backup is at the gate. Each reaches the former ASBR as MPLS in UDP.

**Trigger.** No fault. Two ASBRs have 200,000 routes each, and the one in use is deleted from `borders.peers`. `shutdown: true` on it loses nothing.

**Cause,** as read. `Table::mark_asbrs()` and `Circuits::is_asbr()` in `fib/` go by the gate's new config at once, while the routes go with the sandbox's walk. Meanwhile the next hop is an ordinary PE: it gets a tunnel, and `is_failed_asbr()` no longer picks the backup.

**Until it is fixed.** Give the ASBR `shutdown: true` first, and delete it when its routes have left the sandboxes.

**Test.** `tests/interop/test_removing_an_asbr_loses_packets.py`.
