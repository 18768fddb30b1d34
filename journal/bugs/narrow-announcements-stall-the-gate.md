# The announcements of many thousands of circuits with few switches can stall their new gate

Bug B53. Fixed. Effect: overload.

**Found by** a tester.

**How it showed.** With [B54](new-circuit-announces-all.md): once a gate was failed over, the announcements of 15,000 circuits of 4 switches stalled the other one, and so on for 4 to 5 s. Bystanders lost packets and sessions. One gate's crash did the same to a bystander on another gate.

**Cause.** [B47's fix](many-announcements-stall-the-gate.md) paces only circuits of over 4 switches.

**Fix.** A gate also paces the broadcasts of any customer that has over 16 circuits, counting the core's. Those of the others are never delayed.

**Test.** `tests/sim/announcements_test.cc`: `NarrowAnnouncements.*`. It counts copies.

**Cost.** After a change of gate, such customers share 200,000 copies a second, which is [B55](paced-announcements-come-late.md), and count toward [B52](announcements-run-out.md). Thousands of customers with just under 16 circuits each are still not paced; that was not tried.
