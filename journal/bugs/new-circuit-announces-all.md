# One new circuit had all of a customer's circuits announced, and stalled the gates

Bug B54. Fixed. Effect: overload.

**Found by** a tester.

**How it showed.** One apply added a circuit to each of 60 customers that had 250 circuits of 4 switches. The gates made 1.4 million copies and were failed over 143 times. A bystander was dark for 4.5 s and lost its sessions.

**Cause.** [B49's fix](new-circuit-is-not-announced.md) announced every circuit for one that had changed, and a gate did not pace narrow circuits ([B53](narrow-announcements-stall-the-gate.md)).

**Fix.** Only the circuits that changed are announced, with any that were being announced already.

**Test.** `tests/forwarding/neighbours_test.cc`: `ANewCircuitIsAnnouncedAloneUnlessAllAreDue`.

**Cost.** A sandbox's copy has one more field, so earlier builds cannot read it.
