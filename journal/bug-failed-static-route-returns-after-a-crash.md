# A static route whose BFD is down is used for 5 s after a double crash

Bug G430. Open. Effect: routing.

**Found by** an independent test of features in combination, before any release had it.

**How it showed.** The owner and the shadow crashed together. A static route whose BFD had long been down came back for 5 s, and took the VPN's traffic from a working backup, also from one at another PE.

**Cause.** A new BFD session is taken for up while it starts, so that a crash withdraws no route that works. A sandbox that is built anew has only new sessions.

**Options, neither tried.** Taking a new session for down would withdraw every working route with BFD after such a crash. It is better to rank and advertise the route as a last resort while its session starts. That needs a third state in `NextHopTracker`, and a local preference that follows the state.

**Until it is fixed.** If a static next hop with `bfd` will be down for long, remove its route or disable its circuit. Otherwise a crash of both of the customer's hosts sends that route's traffic to it for 5 s.

**Test.** `tests/interop/test_static_bfd_after_a_crash.py`.
