# `perch confirm` and `perch disable` failed while a portal changed other customers

Bug QO1. Fixed. Effect: recovery.

**Found by** an independent tester, at 2e35e728.

**How it showed.** With 14 changes a second and 50 ms to the site, 30 of 30 confirmations ended in "a later request has dealt with the config", and good changes were rolled back. If the portal confirmed trials of its own, a disable failed too.

**Cause.** A confirmation overlapped with all config, in both directions, and so did `rollback --only`. Any change within one round trip [overtook its ticket](../late-retries.md). That did little harm while a trial held up all other changes.

**Fix.** Both are about what their revision has changed, which the handler adds to the receipt. A late confirmation can undo nothing, so only one thing overtakes it: if it gives no number, the request that began the trial that it would keep. More tickets for the client would only have raised the rate at which it starves.

**Test.** `tests/controller/late_request_test.cc`, `TicketOfATrial.*`.

**Cost.** A confirmation's receipt lists its trial's customers. A renaming, a spread, a prune and a rollback of the whole site still overlap with every customer, so a stream of those can hold up a disable.
