# A buyer that kept the seller's address could send into the seller's service for 120 s

Bug QI6. Fixed. Effect: isolation.

**Found by** an independent tester.

**How it showed.** A service filtered the buyer's routes, but took 4,800 of its packets.

**Cause.** A sandbox admits a PE by its address for 120 s after its last route. The catalog held an address only until the gates had let go.

**Fix.** A customer with partners gets a stranger's address only when that one's targets are free. Without partners it has no route to any sandbox that admitted the other. Ending the grace in the sandbox was not enough: the buyer may send no route that would show the change.

**Cost.** Such a buyer starts 120 s later, unless it takes another address.

**Test.** `ABuyerWithPartnersWaitsForTheSellersAddress` in `tests/controller/holds_test.cc`.
