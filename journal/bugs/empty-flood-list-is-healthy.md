# A site was `healthy` while a switch flooded to no I/O node at all

Bug KN26. Fixed. Effect: status.

**Found by** a reading of the project's own records, KN26.

**How it showed.** In the simulator, a switch's broadcasts reached no I/O node for 30 s, so no router could have resolved its gateway. The status named no problem.

**Cause.** A flood list was judged only by comparing nodes, so a reply that none heard counted for nothing.

**Fix.** If a switch has flooded unknown unicast on a circuit whose router still answers, and now floods nothing for 10 s, that is `not_in_flood_list`. Without that past it is [untested](../not-known-to-work.md), and the status says so.
To blame every such switch would be unsound: one that floods no unknown unicast, with routers that will not reply by broadcast, looks the same, and its site would never be healthy. A new leader has no past, so the problem becomes untested.

**Test.** `tests/sim/empty_flood_list_test.cc`.
