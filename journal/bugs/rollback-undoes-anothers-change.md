# A bare `perch rollback` undid another token's change

Bug UX2. Fixed. Effect: config.

**Found by** a trial of Perch as a carrier would use it, UX2.

**How it showed.** An operator cut a customer over, a portal added an order, and the operator ran `perch rollback` as the manual said. That deleted the new customer and kept the cut-over.

**Cause.** It undid the latest revision, whoever had made it.

**Fix.** Without a number it undoes only a revision of the caller's token, and otherwise says whose that is and which command undoes it. The request already named the revision that it was based on, so none can slip in between.
Two people who share a token are one author. The manual now undoes a cut-over by an apply.

**Test.** `tests/interop/test_rollback_of_anothers_change.py`.
