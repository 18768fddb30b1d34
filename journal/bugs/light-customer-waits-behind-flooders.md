# A light customer's packets wait at the gate while flooders fill its host's window

Bug WN1. Open. Effect: overload.

**Found by** putting back a test of 0.2.1 that had been deleted [with parking](../hosts-take-whole-frames.md).

**How it shows.** Twenty customers with ACLs of 1,000 rules flood one host. A light customer's frames for that host passed at once in 0.2.1, and now wait for their turn. So do most flooders', for several windows. Nothing is lost.

**Cause.** All customers at a host share one window (`io/datapath/dispatcher.cc`), and none of it is kept for those who send little.

**Until it is fixed.** Use `forwarding: gate`, which sends hosts only punts.

**Test.** `ManyFloodersAtOneHostLeaveEachSomeOfEveryWindowAndALightCustomerItsWay` in `tests/io/window_test.cc`.
