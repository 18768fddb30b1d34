# A router found dead kept its traffic if the backup was at another PE

Bug RT4. Fixed. Effect: routing.

**Found by** an independent test of routing, RT4.

**How it showed.** The primary's link failed, with no BFD. Its next hop was shown as silent, but packets were lost for 129 s.

**Cause.** The verdict was local, and the route was advertised as before. The other PE preferred it, and so never advertised its backup.

**Fix.** A silent router's route is imported with a local preference of 0, which no export policy raises. The same case now loses 56 s, the time that ARP takes.

**Test.** `TakesOverFromASilentRouterAtAnotherPe` in `tests/sandbox/edge_routes_test.cc`.

**Cost.** A router that falls silent, or answers again, has all its routes sent to the backbone again. Among several silent routers, the import policy's local preference no longer counts.

**Limits.** The route [also needed GRACEFUL_SHUTDOWN](echo-of-a-silent-route-flaps.md). A backup that has 0 itself competes by its AS path.
