# If a gate's new customers need some 400,000 copies to announce each circuit once, the last circuits can miss every announcement

Bug B52. Open. Effect: routing.

**Found by** a tester.

**How it showed.** By arithmetic, and then in a unit test of the gate's queue; never on processes. Of 4 customers with 500 circuits of 250 switches, the last circuits are not announced.
A quiet host there would be cut off until it asks for its gateway by broadcast, as in [B51](bug-late-circuits-are-not-announced.md).

**Cause.** A gate makes 200,000 copies a second, and a frame may wait for 750 ms after its last repeat. The six repeats so cover about 2 s, or longer for a customer that sends them in slices.
Each customer gets an equal share, which the others may spend on repeats and further addresses. So among N busy customers, one is sure only of about 400,000 / N copies.

**Tried.** B51's fix spends a customer's share on circuits that have not been announced. A frame that waits longer might leave a former gate and draw the switches back, and a faster pace brings back [B47](bug-many-announcements-stall-the-gate.md).
The gate would have to ask the owner for the missed circuits again. That was not tried.

**Test.** Expected to fail: `tests/io/broadcasts_test.cc`: `EveryCircuitIsAnnouncedAmongHalfAMillionCopies`.

**Until it is fixed.** Count the switches of each circuit that has over 4, and of all circuits of a customer that has over 16. Keep the largest customer's sum, times the number of such customers that would move to one gate, well under 400,000: add I/O nodes, or list fewer switches.
