# A request without a ticket, long given up, undid a later acknowledged change

Bug K3, Q6. Fixed. Effect: config.

**Found by** a review from outside, at d166386.

**How it showed.** The network held a POST until its client had gone. It then replaced a later config, revived a revoked
token, or undrained a node that had been called safe to switch off. Seed 43581 of the simulator was the same bug.

**Cause.** A ticket was optional, and a change without one counted as the latest whenever it arrived.

**Fix.** A change without a ticket gets 428 `ticket_required`, whose message says how to take one. The refusal is in the audit
log. The tests' clients take tickets, and the simulator's operator also sends changes without one, which must be refused.

**Test.** `tests/controller/late_request_test.cc`: `ATryWithoutATicketChangesNothing`, `IsNotNeededForADryRun`;
`tests/daemon/test_abandoned_change.py`; the two `given_up` cases of `tests/interop/test_brief_promises.py`;
`tests/web/test_openapi.py`, which tries every route without a ticket.

**Cost.** The protocol: a script must ask `GET /v1/ticket` before each change. `perch`, the web page and the lab did already.
