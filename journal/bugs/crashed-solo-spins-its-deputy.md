# A quarantined customer's crash loop freezes its neighbours on the core

Bug I5. Fixed. Effect: routing.

**Found by** a tester.

**How it showed.** While a solo waited to start again, its deputy ran at 100% and at real-time priority. Other nodes on that core stalled for 950 ms of each second, and lost BFD sessions.

**Cause.** The solo closes its files before it waits. The deputy's read of its timer then failed at once, and was tried again for ever.

**Fix.** The deputy ends at any error but an interruption.

**Test.** `tests/runtime/deputy_test.cc`: `DoesNotSpinOnceItsFilesAreClosed`.

**Cost.** None.
