# The lab called a right packet from the backbone misdelivered

Bug LX1b. Fixed. Effect: tests.

**Found by** a run of `scenarios/reflector-returns.yaml`. It came with [the narrower excuses](lab-excuses-too-much.md), and was never released.

**How it showed.** A router's /24 had just come back. A packet for it from the backbone left by another router's /16, past a /19 of the backbone.

**Cause.** The lab took the /19 for the only other way. But a sandbox sends no packet on to another PE if it has no routes of the sender, as while a reflector is away, and takes the longest of its own.

**Fix.** For a packet from the backbone whose route is changing, either is a way.

**Test.** `LetAPacketFromTheBackbonePassOverTheBackbonesRoutes` in `tests/lab/checker_test.cc`, which had 21 such packets.
