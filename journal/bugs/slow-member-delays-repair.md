# A repair waited 96 s for a member that was short of CPU, although the other was dead

Bug Z24. Fixed. Effect: outage.

**Found by** a developer or a reviewer; which was not recorded.

**How it showed.** By reading, and then in a test. A new customer's gate was short of CPU and had yet to read its term when the owner lost power. No other host was tried.

**Cause.** The leader gave a term 96 s to start if either its gate or its owner was short of CPU.

**Fix.** It does so only while neither may be off: unheard by the leader for 1.5 s, and by every node too.

**Test.** `tests/controller/overload_test.cc`: `AGateThatIsShortOfCpuDoesNotDelayTheRepairOfADeadOwner`.

**Cost.** None known.
