# A revoked token kept its claim on the site if a new token took its name

Bug Z56. Fixed. Effect: security.

**Found by** a tester.

**How it showed.** After `perch token revoke noc` and `perch token create noc`, the old token's claim never lapsed, and no patch could start.

**Cause.** A claim knows its token only by name.

**Fix.** When that token ends, the claim's `by` becomes `noc (revoked)`, which is no token's name.

**Test.** `PatchClaim.LapsesWithItsTokenThoughAnotherTakesTheName`.

**Cost.** None.
