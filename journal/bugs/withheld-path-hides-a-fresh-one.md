# After a restart from a copy, an absent router's path hid the fresh path of another

Bug B35. Fixed. Effect: routing.

**Found by** a tester.

**How it showed.** Two routers of an office announced one prefix. Both hosts were lost, and the primary router stayed away. The second sent the prefix again after 2 s, but a peer that had kept no routes lacked it for 75 s.

**Cause.** [H20's fix](old-copy-announces-withdrawn-routes.md) withholds a copy's paths, and nothing was offered if the best path was one of them.

**Fix.** The best of the other paths is then offered. Forwarding is as before: it follows the copy's path until that is flushed, as graceful restart asks (RFC 4724, 4.2).

**Test.** `tests/bgp/restart_test.cc`: `AnnouncesASecondRoutersPathThoughItsCopyHasABetterOne`, `DrawsNoPacketsFromTheBackboneThatItWouldSendBack`.

**Cost.** Such a prefix's choice is made anew each time that it is offered. If the absent router is really dead, packets still go to it until its routes are flushed, as they did before H20.
If the withheld path leads to a PE that has lost the prefix, and every reflector stays away at first, packets looped between the two PEs until a reflector's End-of-RIB. That has since been fixed ([B48](loop-until-a-late-end-of-rib.md)).
