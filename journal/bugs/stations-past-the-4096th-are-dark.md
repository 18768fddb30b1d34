# A customer cannot reach its live stations past the 4,096th on a circuit, or the 8,192nd in all

Bug QM2. Open. Effect: routing.

**Found by** an independent tester.

**How it shows.** The same stations get none of their packets, for good, and the status is healthy: 204 of 4,300 on one LAN, and 1,838 in 200 offices of 50. So do 204 of 4,300 PEs on a core with no gateway.

**Trigger.** No fault. That many stations are on the customer's circuits, and all answer ARP.

**Cause,** as read. `Neighbours::has_room_on()` in `forwarding/neighbours.cc` has those two caps, and beyond them `resolve()` asks nobody. Nothing makes room: an entry is refreshed for as long as its station answers, with or without traffic.

**Until it is fixed.** Keep to 4,000 stations on a circuit and 7,500 in a customer, and put more behind a router. Reach over 4,000 PEs by way of a core gateway.

**Test.** `tests/interop/test_stations_past_the_4096th_are_dark.py`.
