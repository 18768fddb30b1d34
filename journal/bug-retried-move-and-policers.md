# A retried move loses up to 350 ms of a policed customer's packets

Bug O8, F6. Open.

**How it showed.** With the path from owner to target cut for a while, handovers were retried with longer holds, and a customer within its
`data_pps` lost 1,749 packets.

**Cause.** Held frames are policed at the time of their release, by a bucket with a burst of 100 ms.

**Tried.** No fix has been tried yet.

**Test.** Expected to fail: `tests/sim/long_handover_test.cc`: `LongHandover.LosesNothingOfACustomerThatKeepsWithinItsLimit`;
`tests/sim/policed_move_test.cc`: `PolicedMove.LosesNothingInHandoversThatAreCalledOff`.

**Until it is fixed.** Do not drain while links between hosts are failing.
