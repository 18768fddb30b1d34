# A sandbox that had never heard a PE of another site did not find out that it was dead

Bug T11. Fixed. Effect: routing.

**Found by** a developer or a reviewer; which was not recorded.

**How it showed.** By reasoning, and in virtual time. A sandbox starts from config, or first gets a route of another, in the 110 s for which
the reflectors keep that one's routes after its loss. For it [K10](dual-homed-prefix-blackholed.md) and
[T1](last-reflector.md) were as before. So they were for PEs beyond the 2,048 with the lowest addresses.

**Cause.** A dead sandbox and a living router that ignores probes look the same, and a route did not say which sent it.

**Fix.** A sandbox marks its routes with an extended community that holds its address (`bgp/sandbox_mark.h`). A marked PE that misses six probes is
silent, whether or not it has ever answered. That replaces the rule for the site's own `sandbox_addresses`, which dated such a PE's death from
our first probe. As the date is unknown, its routes are filtered whenever their reflector has been silent for 5 s. A reflector that still has them after
112 s shows that the PE lives. Probes take turns, and 32,768 PEs are watched, which is more than all sites have customers.

**Test.** `tests/sandbox/pe_watch_test.cc`: `PeProbes.FindAPeThatWasDeadBeforeTheFirst`. `tests/forwarding/pe_watch_test.cc`: `UnheardPe.*`.
`tests/bgp/dead_reflector_test.cc`: `TheLastOneDoesNotProlongTheRouteOfAPeThatWasNeverHeard`, `APeThatWasNeverHeardLivesIfTheOtherOutlastsItsTimers`,
`APeThatHasBeenShownToLiveKeepsItsRoutesThroughOurOwnRestart`.
`tests/interop/test_dead_next_hop.py`: `test_a_dual_homed_prefix_leaves_a_sandbox_that_was_down_before_its_route_came`.

**Cost.** Every UPDATE to a reflector is 8 bytes longer, and the layout of a copy changed. A backbone that drops the probes, against its
requirements, now has a price, which is [W5](core-that-drops-probes.md): for 112 s after a sandbox first sees another, it prefers any other path, and with a hold time over 15 s it filters that
one's routes between the reflectors' keepalives. Afterwards it is as for a PE that does not answer probes at all. OpenBGPD 7.7, which is
no fit reflector anyway, blanks the mark.
