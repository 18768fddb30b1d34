# With a long `linger_us`, a gate that dies after a false alarm resets fast BFD

Bug H25. Fixed. Effect: routing.

**Found by** a tester.

**How it showed.** With `linger_us` at 8,000, a gate was stopped for 200 ms, and lost power within the next 10 s. The gap was 326 to 346 ms, and both routers' BFD at 3 x 100 ms fell, in 7 runs of 7.

**Cause.** The 125 ms that a gate is given after a false alarm, or after its last busy notice, were stretched like the 50 ms: to 300 ms at that setting.

**Fix.** After a false alarm the time is 125 ms, or the ordinary time if that is longer. After a busy notice it is 95 ms more than the time to doubt, as it is with no stretching.

**Test.** `tests/node/fabric_test.cc`: `LingeringDoesNotStretchTheTimeAfterAFalseAlarm`.

**Cost.** With `linger_us` over 8,333, a false alarm earns a gate no more time. At 10,000 a failover takes about 200 ms, which leaves BFD at 3 x 100 ms nothing to spare.
