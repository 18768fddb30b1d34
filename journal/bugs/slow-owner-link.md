# The leader kept replacing shadows when it was the owner's link that was slow

Bug P7. Fixed. Effect: outage.

**Found by** a developer or a reviewer; which was not recorded.

**How it showed.** Found by reading, and then in the simulator: with 400 ms of delay from all other hosts to the owner, the customer got one new
shadow after another, less and less often, and stayed unprotected.

**Cause.** Lag was always put down to the shadow's host.

**Fix.** When the shadows of a host's owners have lagged on two others within a minute, an owner changes seats with its shadow, which needs no
copy. It does so at most once in 10 minutes, and not if either host says that it is overloaded or short of CPU time.

**Test.** `tests/sim/slow_owner_link_test.cc`: `SlowOwnerLink.IsLeftSoThatTheCustomerIsProtectedAgain`, and the control `ThatNoHandoverCanCrossIsNotTriedAgainAndAgain`.

**Cost.** That handover holds frames for as long as the link takes. Where it takes longer than a handover may, the tries hold them for up to 400 ms
at a time for 3 s, and the customer stays where it is, and is shown as unprotected.
