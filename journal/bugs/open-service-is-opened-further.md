# A stored shared service that was open could be opened further

Bug AB6. Fixed. Effect: isolation.

**Found by** a test of [the fix for partners on one target](partners-on-one-target.md).

**How it showed.** A stored service took 10.0.0.0/8 from all its partners. A change gave it `"*"` for partners, or took its policy away, and was accepted. A new customer with that config was refused.

**Cause.** A change was excused of any overlap if the stored config had one, whichever that was.

**Considered.** Refusing every change of an open service's policy, which would make a hub of many partners close in one step or not at all. Comparing the first overlap that is found, which misses the second.

**Fix.** An overlap is excused only if the stored config already took both sides of it: those addresses and lengths, from those tenants, by that target, under no more conditions, and after the same rejecting terms. In doubt it is not. `perch rename-tenant` opens nothing.

**Test.** `StoredService` in `tests/controller/shared_service_test.cc`.

**Cost.** An open service gains no partner until its policy says whose addresses are whose.
