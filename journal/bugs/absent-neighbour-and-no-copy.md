# With an absent neighbour, a second crash that left no copy had the peers drop live routes until they were sent again

Bug T10. Fixed. Effect: routing.

**Found by** a developer or a reviewer; which was not recorded.

**How it showed.** In virtual time. A neighbour has always been down, and both hosts are lost 80 to 120 s after an earlier restart. The replacement
sent End-of-RIB at once, so the reflector withdrew routes that came back a moment later.

**Cause.** The first recovery lasts for the absent peer, so the gate gives the first fault's date. Which peers had been told was known only to the copies.

**Fix.** A recovering owner reports the peers that have not been told. The leader keeps that list with the time of its evidence, as it keeps
[`healthy_at`](../dating-a-fault.md), stores both with the outages, and gives them to the hosts with each term. A sandbox that starts from config then
[dates each peer by itself](absent-neighbour-dates-crash.md), as a copy does. Evidence that is missing or old only makes the date earlier.

**Test.** `tests/bgp/early_end_of_rib_test.cc`: `EarlyEndOfRib.IsNotSentAtASecondCrashThatLeavesNoCopy`, `IsSentAtASecondCrashThatIsFoundLate`,
`IsSentToTheRouterThatWasAwayThroughBothCrashes`. `tests/sim/absent_peer_test.cc`: `AbsentPeer.*`.

**Cost.** Four bytes for each such peer in reports, in orders and in the record of outages. That record and the journal changed their layout.
