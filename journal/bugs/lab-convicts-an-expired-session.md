# The lab called packets misdelivered whose router's session had rightly expired

Bug G501. Fixed. Effect: tests.

**Found by** `full-site-plain.yaml`, whose collapsed runs had up to 163 packets at a wrong exit.

**How it showed.** Two new runs had 16 and 17, and kept the evidence of 31. Each had followed a shorter prefix of its own customer, though the longer one had not been withdrawn.

**Cause.** For all 31 the host's log shows that the longer route's session had just ended, as its hold timer expired. So Perch was right. The lab allows for that only if its router notices within a hold time and a second.
Behind an overloaded gate the NOTIFICATION is lost, and older segments still come late, which puts off the router's own timer.

**Fix.** The lab's router follows the sandbox's hold timer, by which of its own messages have been acknowledged. If none has been for a whole hold time, its routes may be gone from a second before that until 10 s after. Such packets still count as lost.

The lab also excused too much: a route that changed while a packet was under way, or [turned out to be unread](lab-convicts-unread-changes.md), excused any exit of that customer. It now excuses only an exit to which the longest match could have led.

**Test.** `tests/lab/checker_test.cc`: `UnheardRouters.LoseTheirRoutesWithoutAMisdeliveryThoughTheyNoticeLate` had 1,834 convictions before, and `ChangedRoutes.ExcuseNoExitThatTheyCouldNotHaveLedTo` missed 5 of 32 wrong exits.

**Cost.** The excuse holds even if that session then survives. And a packet that was aimed at a changing route, or has been under way across a change for 250 ms, is still checked only for its customer.
