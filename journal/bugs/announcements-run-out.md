# If a gate's new customers needed some 400,000 copies to announce each circuit once, the last circuits could miss every announcement

Bug B52. Fixed. Effect: routing.

**Found by** a tester.

**How it showed.** By arithmetic, and then in a unit test of the gate's queue; never on processes. Of 4 customers with 500 circuits of 250 switches, the last circuits were not announced.

**Cause.** A gate makes 200,000 copies a second, and dropped a frame that had waited for 750 ms after its last repeat. Other customers could spend their shares on repeats and further addresses.

**Tried.** These were argued. A frame that simply waits longer might leave a former gate and draw the switches back, and so might one that the gate makes up itself.
A faster pace brings back [B47](many-announcements-stall-the-gate.md). Having the owner announce everything again needs a new signal, and repeats all the work.

**Fix.** Each circuit's first broadcast goes before all later ones, of any customer, and is never dropped. Any frame that the owner sends renews the permit of those that wait.
If that runs out, they stay, and the gate asks the sandbox for its own address until it answers. So each still leaves within 750 ms of the present owner's word (`io/datapath/broadcasts.h`).
The kept places of [B51](late-circuits-are-not-announced.md) are gone.

**Test.** `tests/io/broadcasts_test.cc`: `EveryCircuitIsAnnouncedAmongHalfAMillionCopies`; `tests/sim/announcements_test.cc`: `ManyAnnouncements.*`, with 924,000 copies.

**Cost.** A gate keeps the announced VNIs of each paced customer. Requests for neighbours on such circuits wait behind all first announcements. While any of those waits, each packet costs one more hash lookup.
