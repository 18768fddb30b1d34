# A shadow counted as protection before it had acknowledged anything, so a drain could end too soon

Bug T15. Fixed. Effect: status.

**Found by** a developer or a reviewer; which was not recorded.

**How it showed.** In the simulator, with 400 ms between the hosts, a drain was done 0.1 s after its move, though the new owner's shadow could never keep up.
It showed when [reserves](no-copy-drops-packets.md) changed the moment at which the move ends.

**Cause.** A new owner said that its shadow had all as soon as that asked for the journal. Only the first acknowledgement shows that it is slow.

**Fix.** The owner says so only once a batch of its own epoch has been acknowledged (`src/host/outbox.cc`).

**Test.** `tests/sim/drain_across_cuts_test.cc`: `ShadowsThatAllLagBlockTheDrainInAMinute`.

**Cost.** A customer is shown as protected one round trip later after each change of term.
