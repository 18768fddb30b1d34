# A border that was replaced twice withdrew live routes, though every peer had had End-of-RIB in between

Bug RW2. Fixed. Effect: routing.

**Found by** drawn faults in two joined sites, in virtual time: seed 1496, the only one of 700 fresh seeds that failed.

**How it showed.** An office died for good, and border A was replaced a minute later. It gave up on the office at 75 s, and sent End-of-RIB. At 106 s it was replaced again, and the other site dropped its live routes at once.

**Cause.** For its other clients' sake, the border still waited for the office, and so called itself recovering. The second fault was then dated by the first, and that by the office's death, so the F bits were clear.
The leader does pass on which peers are still untold. But a replacement took an empty list for no list.

**Fix.** A border that waits only for absent clients is not recovering. And the list always has one entry that stands for the clients, so that a replacement of release 0.2.1 heeds it too.

Of 900 more seeds, two failed. One is [RW3](sandbox-back-with-one-border-drops-the-others-routes.md). In 2512 a second replacement started 0.3 s before it had to give up on its clients, and ended its table before they were back.
A replacement that has so little time opens its sessions outside 5 s later, but it did so only within 30 s of the first fault. It now does so whenever that still leaves it the F bits.

**Test.** `tests/border/drawn_losses_test.cc` with those seeds, and `tests/border/restart_test.cc`: `NorForAnyPeerIfAllWereToldWhileOneHadYetToSendItsTable`.

**Cost.** A border that starts 70 to 75 s after its fault is 5 s later in connecting.
