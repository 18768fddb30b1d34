# With one controller down, a trial did not lapse, and a rollback or a restore was refused

Bug QD3. Fixed. Effect: recovery.

**Found by** an independent tester.

**How it showed.** A change removed the site's last setting of format 6, and a follower stopped. A trial of 10 s was still in force after 40 s.

**Cause.** The way back was judged as a first use of the format, for which every controller must say its release.

**Fix.** A way back asks only the controllers that answer. They are a majority, so every later majority has one that can lead. A rollback no longer waits for the sessions of a pair of borders either, as a sandbox keeps its present pair until the other has its routes. The two further checks for pairs and ASBRs were the same check, and are gone.

**Cost.** A silent controller of an earlier release cannot lead when it returns. A node that is up and lacks the format still holds the way back up, as its customers would have no host.

**Test.** `ToALaterFormatDoesNotWaitForAController` in `tests/controller/whole_config_test.cc`. The part about pairs has no test.
