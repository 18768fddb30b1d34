# A router with a minimum hold time over 15 s lacks Perch's routes while a replacement rebuilds

Bug R42. Open. Effect: routing.

**Found by** a developer.

**How it showed.** It is what [R40](bug-minimum-hold-time-refuses-a-replacement.md) leaves. Such a router drops Perch's routes when the replacement's session comes up, and has them again when the replacement advertises. That waits for the other peers' tables,
and for up to 5 s for a peer that is missing. With FRR and a small table the gap was about 1 s.

**Cause.** The replacement's OPEN to that router has its F bits clear.

**Tried.** Only R40's fix, which shortened the gap from 60 s. Two other ways were argued. With the F bits set and a hold time of 90 s, the loss of the replacement at 80 s would leave dead routes until 170 s. A hold time of 30 s with no restart time keeps the bound,
but a router may want more, and that session would drop its routes at the next restart.

The first of those fails only for a late replacement. One that can send that router's End-of-RIB by 110 s less its hold time could set the F bits. That was not built.

**Test.** Expected to fail: `tests/bgp/restart_test.cc`: `Offer.LetsARouterWithAMinimumHoldTimeKeepTheOldRoutes`.

**Cost.** None.

**Until it is fixed.** Let the router accept a hold time of 15 s.
