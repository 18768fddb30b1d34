# An era could give away a VNI that a gate still held by the lost config

Bug H1. Fixed. Effect: isolation.

**Found by** a developer or a reviewer; which was not recorded.

**How it showed.** By reading, and then with scripted nodes. A gate reported to the new era, but was not reached by the
stored config. A new customer was placed on a VNI that a lost change had given to one of that gate's customers.

**Cause.** The era stopped waiting for an I/O node once it had reported and held no unknown customer.

**Fix.** It also waits until the node has the stored revision of every customer whose terms name it and that it
still holds. A first version waited also for those that it had dropped, and so for ever.

**Test.** `tests/controller/era_wait_test.cc`: `LastsUntilEachIoNodeHasLetGoOfTheVnisOfTheLostConfig`;
`tests/sim/lost_writes_test.cc`: `NoEraWaitsForAGateThatHasDroppedTheCustomerAfterALaterTerm`

**Cost.** None known.
