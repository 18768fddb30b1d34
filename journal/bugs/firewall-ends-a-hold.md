# A firewall that rejects ended the hold on a running customer's route target

Bug A64. Fixed. Effect: isolation.

**Found by** a tester.

**How it showed.** With BIRD. Two strangers had exchanged route targets in lost writes, and after a restore both ran on, held back. TCP between the controller and one's hosts was rejected. After 121 s its router had the other's routes. A rejection of 6 s was enough to free the target early.

**Cause.** By [A62's fix](former-partners-are-held-back.md), a customer that is held back and down has let its targets go. A refused connection counted as proof that a host was down, and the 120 s ran on though the customer was seen again.

**Fix.** A host counts as down only if it is fenced, or another process has been heard at its address. The 120 s start again whenever a held-back customer may still have the targets.

**Test.** `tests/controller/shared_targets_test.cc`: `ExchangedTargets.StayHeldThoughAFirewallRejectsTheHosts`, and for the new start of the 120 s `AreHeldForTheWholeTimeAgainIfTheirHostsMayHaveRunThem`.

**Cost.** If a held-back customer's host has crashed, its targets stay held until 120 s after that host is restarted or fenced. The status advises that fence ([Z61](hold-waits-for-an-unadvised-fence.md)).

**Since then.** [Routes name their tenant](../tenant-marks.md), and targets are no longer held after lost writes. The tests of that wait gave way to `PassedOnTarget.*` and `ExchangedTargets.*`, which ask that no route leak.
