# No pattern can cover more than 63 renamed tenants

Bug RG4. Open. Effect: status.

**Found by** an independent tester.

**How it shows.** A list with one entry is refused: "with: has 66 entries; the most is 64". That is for good, as first names never go.

**Trigger.** 65 tenants are renamed to `bank-N`. A hub then names `bank-*` in `with`, or in a term's `tenants`.

**Cause,** as read. `TenantNames::stored()` appends each first name that the pattern covers, and the limit of 64 is applied to the result.

**Until it is fixed.** Give the tenants that one pattern must cover such names from the start, or rename at most 63 of them.

**Test.** `tests/interop/test_pattern_of_renamed_tenants_is_refused.py`.
