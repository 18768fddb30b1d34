# A replacement never learned of the stations that its gate was forwarding to

Bug GT2, GT3, CT15, CT21. Fixed. Effect: routing.

**Found by** independent tests of the gates and of the circuits: GT2 and CT15, and GT3 and CT21.

**How it showed.** After the loss of both hosts, a LAN of 2,000 stations lost about 2,000 packets in 6 s as the recovery ended. During the recovery, a station's gratuitous ARP was ignored, and its packets went to the old MAC for 72 s.

**Cause.** The gate forwarded by its old entries, so it punted no packet that would have made the replacement ask. A sandbox ignores an announcement for which it has no entry. The sweep then removed all the entries at once, and the sandbox resolves 200 a second.

**Fix.** The owner of an overlay asks the gate for those entries, a page with each acknowledgement, and takes them into its journal. It publishes them as its own, and checks each within 10 s. The sweep waits for the last page.
An entry that the replacement already has is left alone, so a dead next hop does not pass for a live one. Sweeping more slowly was not built, as it would not have mended the announcements.

**Test.** `LostHostsOfAGatesTable.LeaveTheirStationsToTheReplacement` in `tests/sim/lost_hosts_test.cc`, and `tests/sandbox/last_routes_test.cc`.
With real processes, `test_sweep_forgets_neighbours.py` and `test_replacement_ignores_a_new_mac.py` in `tests/interop`.

**Cost.** One round trip to the gate for each 24 stations before the sweep. The table stream has two new fields and no new format; both ends must be upgraded for the fix to work.
