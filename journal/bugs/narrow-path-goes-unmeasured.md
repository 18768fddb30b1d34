# Full-size packets to a tagged or jumbo circuit vanish in a narrow underlay, with no ICMP, while the status says `healthy`

Bug CT4. Fixed. Effect: routing.

**Found by** an independent test of the circuits, CT4.

**How it showed.** A tagged or jumbo circuit lost every full-size packet for 45 s, with no ICMP and no problem in the status.

**Cause.** The leader chooses whom to probe by `mtu` without the tags, and not at all for circuits that name no router.

**Fix.** The leader ranks routers by their circuit's MTU and tags. A gate reports any host that speaks on a circuit wider than two customers' probed routers have, and the widest are kept.

**Test.** `tests/controller/widest_router_test.cc`; `tests/io/reachability_test.cc`: `AHostIsReportedIfItsCircuitIsWiderThanThoseThatAreProbed`; `tests/interop/test_narrow_path_goes_unmeasured.py`.

**Cost.** A few more hosts get probes.
