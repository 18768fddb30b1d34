# Held-back customers that were down waited for a fence that the status did not advise

Bug Z61. Fixed. Effect: status.

**Found by** a tester.

**How it showed.** Two customers had exchanged route targets in lost writes. After a restore all three hosts were killed, and one that was in both terms stayed off. Both customers were still down after 270 s. The status said only that the host was gone, and what to do if both ran.

**Cause.** Since [A64's fix](firewall-ends-a-hold.md) such a customer keeps its targets until each host of its term is fenced or restarted. Neither the status nor the power-status hook knew of that wait.

**Fix.** If customers wait for each other's targets, and only hosts that nobody hears could be running one of them, the status has `waiting_for_fence` with the command, and the hook is asked about those hosts.

**Test.** `tests/controller/shared_targets_test.cc`: `ExchangedAndDown.*`. `StayHeldThoughAFirewallRejectsTheHosts` shows that no fence is advised for a host that other nodes hear.

**Cost.** None. The wait itself stays, and so do the 120 s after the fence.

**Since then.** [Routes name their tenant](../tenant-marks.md), and targets are no longer held after lost writes. The tests of that wait gave way to `PassedOnTarget.*` and `ExchangedTargets.*`, which ask that no route leak.
