# A site is `healthy` while a switch floods to no I/O node at all

Bug KN26. Open. Effect: status.

**Found by** a reading of the project's own records, KN26.

**How it showed.** In the simulator, a switch's broadcasts reached no I/O node for 30 s, so no router could have resolved its gateway. The status named no problem.

**Cause.** [A list that lacks every node is not found](../docs/paths.md#flood-lists). Other faults that the status is known to miss have no marked test: the MTU back from a switch, and a dead way out while the socket overflows.

**Until it is fixed.** When you set up a circuit, clear the router's ARP entry and ping the sandbox.

**Test.** `tests/sim/empty_flood_list_test.cc`. No fix has been built. To blame every switch from which no probe's reply is flooded would be unsound: one that floods no unknown unicast, with routers that will not reply by broadcast, looks the same, and its site would never be healthy.
