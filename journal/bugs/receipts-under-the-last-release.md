# A leader of the last release let a late apply undo a newer leader's prune

Bug XA4. Fixed. Effect: config.

**Found by** an independent test of [the fix for late prunes](late-prune.md), XA4. It was never released.

**How it showed.** A prune changed a customer. A controller of the last release then took the lead, and stored an earlier try for that customer.

**Cause.** The prune's receipt had `every customer` in place of the names, which that release looks for. Likewise, the receipt of an apply
that changed nothing had lost `the config`, by which that release stops a late rollback.

**Fix.** The receipt of an apply keeps every subject that it had. What is new is added: `every customer`, and `no change`.

**Test.** `Ticket.LeavesInItsReceiptWhatALeaderOfTheLastReleaseLooksFor` in `tests/controller/late_request_test.cc`;
`tests/interop/test_late_apply_under_the_last_release.py`.

**Cost.** None.
