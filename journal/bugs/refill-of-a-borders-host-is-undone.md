# A refill of a border's host is undone every second, and `perch refill` can run until its timeout

Bug QM6. Open. Effect: drain.

**Found by** an independent tester.

**How it shows.** Owners and shadows go to the host for `refill`, and leave it for `load` a second later: 55 to 122 moves, where 15 would do. It ends only by chance, and `perch refill --timeout 30` failed in 2 runs of 4. By reading, the refill that ends `perch patch` is the same.

**Trigger.** No fault. A border's host has no room for its share of customers beside twice the border's memory, and is refilled.

**Cause,** as read. `Review::refill_target()` in `controller/planning/moves.cc` and `hosts_short_of()` in `refills.cc` count seats, and do not ask `BorderHosts::excess_with()`. `Balance::review_border_hosts()` then clears that host, which leaves it short of its share again.

**Until it is fixed.** Give each host the memory for its share of customers and three times a border's. Otherwise leave the borders' hosts out of `perch refill`.

**Test.** `tests/interop/test_refill_of_a_borders_host_is_undone.py`. It was not replayed: on crowded cores it had not ended after four minutes.
