# I/O nodes and hosts grew with every customer that was deleted

Bug F38d. Fixed. Effect: overload.

**Found by** a review.

**How it showed.** 2,000 empty customers were made and deleted, again and again. An I/O node kept 6.6 kB for each.

**Cause.** A node must never act again in a term that it has left, so it kept each customer's state machine for as long as it ran.

**Options.** To free it at the order to delete would miss every node that the customer had left before, as those get no such order. It would also be too early: the owner may still need the others' word to take leave of the peers.

**Fix.** Nodes name such customers in their reports, 32 at a time in rotation, and all that they know to be deleted. The leader answers with those that are deleted and that no node holds. Only the number of the last term stays, since a restore can bring a customer back with that term.
The same trial now shows 0.7 kB each after 14,000 deletions, with memory going up and down between 48 and 58 MB. The leader's tables were read for the same fault, and none was found.

**Test.** `tests/sim/forgotten_customer_test.cc`; `tests/node/deleted_customer_test.cc`.

**Cost.** An entry of 8 or 12 bytes for each deleted customer, and 32 look-ups a second at the leader for each node.
