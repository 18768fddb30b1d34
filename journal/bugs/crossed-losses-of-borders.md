# A live route could go missing as borders of two sites returned from one fault

Bug DL1. Fixed. Effect: routing.

**Found by** drawn faults in two joined sites, in virtual time: 9 seeds of 600. No seed left a dead route.

**How it showed.** An office had died for good, and then borders of both sites were cut off or replaced for some seconds. As they returned, an office lacked a live route of the other site.

**Cause.** There were three.

| seed | cause | fix |
| --- | --- | --- |
| 70 | A sandbox still awaited End-of-RIB after its own replacement, and lost the session. Routes that it had been sent since got its recovery's deadline. | A loss starts afresh unless older stale routes are left. |
| 84 | A border told its sibling to drop a lost peer's routes, though a client that it had lost in the same cut was not back. | While a client is away, it says so only once its own sessions outside are 5 s old. |
| 93 | For the dead office's sake, a replacement of A had to end its table as soon as a session opened, before any client was back. | It opens those sessions 5 s later, if the peers still keep its routes then. |

**Fix.** See the table. Of 800 seeds, [two still fail](absent-office-and-lost-border-a.md), for another reason.

**Test.** `tests/border/drawn_losses_test.cc`, with those seeds.

**Cost.** After two faults close together, a lost peer's stale routes can outvote withdrawals for up to 5 s longer, within their deadline.
