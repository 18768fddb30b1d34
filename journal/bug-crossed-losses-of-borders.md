# A live route can go missing if border A of one site and a border of the other are lost together

Bug DL1. Open. Effect: routing.

**Found by** drawn faults in two joined sites, in virtual time: 9 seeds of 600. No seed left a dead route.

**How it shows.** An office has died for good, and then borders of both sites are cut off or replaced for some seconds. As they return, an office lacks a live route of the other site.

**Cause.** Not fully traced. One border's stale copy is dropped as the other has the route, and then that one loses it too, as when a restarted A must end its table for the dead office's sake.

**What was tried.** A border now stands in for its sibling's peer only once their own session is 10 s old. These seeds still fail.

**Until it is fixed.** Nothing can be done.

**Test.** `tests/border/drawn_losses_test.cc`, seeds 70, 84 and 93.
