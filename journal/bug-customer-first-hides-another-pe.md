# A customer with the RD of another vendor's PE hides that PE's route from another tenant, if its own is the better

Bug YD2. Open. Effect: routing.

**Found by** an independent test of the fixes to the borders, YD2.

**How it showed.** The other tenant's branch had no route after 20 s, and the status had no problem.

**Cause.** A border sends a client only the best path of each RD and prefix. So the customer never sees the stranger's, and keeps the RD.

**Until it is fixed.** Let Perch hand out RDs, or keep hand-written ones unique in the whole backbone.

**Test.** `tests/interop/test_customer_first_hides_another_pe.py`. No fix has been tried.
