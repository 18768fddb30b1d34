# A MAC that moved to a circuit's other switch was dark for up to a minute

Bug F24. Fixed. Effect: routing.

**Found by** a review, with a pair of Linux machines that shared a MAC. With Linux as the edge the gap was 0.2 s.

**How it showed.** After a gratuitous ARP for one address, packets for the MAC's other addresses went to the old switch until their next refresh. After RARP, all of them did.

**Cause.** Each address had its own switch, and only ARP, neighbour discovery and forwarded data could change it. Data was sampled by circuit, one frame in 100 ms, so a busier station hid the one that had moved.

**Fix.** Any frame moves all the addresses of its source MAC, whether or not it is for us.

| how the station shows its move | what follows |
| --- | --- |
| ARP, neighbour discovery, BGP or BFD for the sandbox | Always followed. |
| Any other multicast frame: RARP, VRRP, an ARP probe | Followed, up to 1,000 frames a second for a customer; sampled like data beyond that. |
| Data, a ping, flooded unicast | One frame in 100 ms is checked for each of 64 hashes of MAC, switch and circuit. A moved station has a new hash, so as a rule its first frame is checked. The hash is salted anew in each interval. |
| A new MAC for one address | The old MAC's other addresses are asked for by broadcast at once. They are not assumed to have moved too. |
| Nothing | On a circuit with several switches an entry is refreshed after 30 s at most, not 60, and asked for by broadcast 3 s later. |

A table of stations, looked up for every frame, would be exact. It was not built: it adds a search to the fast path, and a router on two active switches would put every other frame in the journal.

**Test.** `tests/forwarding/moved_station_test.cc`, and `tests/interop/test_moved_station.py` with Linux, through moves.

**Cost.** One hash for each frame of a circuit with several switches, and up to 640 scans of a neighbour table a second for data, where there were 10 for each circuit.
The hash does not show in `sandbox_bench`. In three alternating runs on a shared machine, a packet took 130 to 141 ns with two switches on each circuit, and 150 to 153 ns with one.
