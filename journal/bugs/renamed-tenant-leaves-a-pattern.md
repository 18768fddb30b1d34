# A renamed tenant drops out of the terms that matched it by a pattern

Bug SG4. Fixed. Effect: routing.

**Found by** an independent test of the fix of KN43b.

**How it showed.** A service shared a target with `"*"`, and accepted some prefixes from `tenants: [bank-*]`. After `perch rename-tenant bank-a zenith` it withdrew that partner's routes for good, and the status had no problem.
By reading, a term that rejects `bank-*` would have let it in.

**Cause.** The step replaced whole names only.

**Considered.** Refusing it, as when a pattern in `with` would miss the new name. That is a partner's consent; a term only says which party is meant, and the party is the same.

**Fix.** Such a term gains the new name beside its pattern.

**Test.** `GoesOnTakingOneThatIsRenamedOutOfAPattern` in `tests/controller/shared_service_test.cc`.
