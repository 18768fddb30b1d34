# The dry run of a drain that was blocked said that the host could be drained

Bug Z91. Fixed. Effect: status.

**Found by** a tester.

**How it showed.** The drain of a host was blocked, as it left its customers on one machine ([Z60](drain-puts-both-copies-on-one-machine.md)).
Its dry run then said that no customer would move, and exited 0.

**Cause.** A dry run looked only at the customers that were still on the host.

**Fix.** The dry run of a plain drain also names the former customers that it would wait for, if they are on one machine or can get no shadow.

**Test.** `tests/controller/drain_verdict_test.cc`: `CountsTheCustomersThatHaveLeftAlready`.

**Cost.** None.
