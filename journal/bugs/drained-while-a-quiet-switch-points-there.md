# An I/O node was "safe to switch off" while a switch whose stations do not answer still pointed at it

Bug KN16. Fixed. Effect: drain.

**Found by** a reading of the project's own records, KN16.

**How it showed.** In the simulator, a switch with a static entry for the gate sent nothing during that gate's drain. The drain was `done`, and turned `blocked` once frames came again.

**Cause.** [Only stray frames show](drained-while-a-switch-still-sends-there.md) that a switch has not followed.

**Fixed in part.** After a change of gate the sandbox asks one station behind each of the customer's switches for its address. An answer that reaches the old gate is relayed, and the new gate then has the sandbox ask again.
So an idle circuit blocks the drain as a busy one does, until its switch follows. That costs one ARP or ND request for each switch and circuit, and two a second while a switch floods or has not followed.

**Tried.** At first every reminder of a switch drew an answer. Of two switches with one address, the one that had followed then cleared the other's `switch_not_following`. Now only a relayed frame draws one.

**Fix of the rest.** A switch that passes no frame at all looks like a customer's router that is switched off. To wait for it would hold a drain for as long as any router is off. So a new gate reports the switches through which
no station has spoken to it, and the status and the drain call those [untested](../not-known-to-work.md). The drain ends, and does not say "safe to switch off".
The core's gateways are not asked, as the sandbox's backbone sessions pass through them and leave stray frames. A drain still [misses a doomed session](../lost-sessions-in-a-drain.md#what-it-does-not-see).

**Test.** `tests/sim/quiet_switch_test.cc`. Its case for this demanded that the drain never be `done`, which no design can give without also waiting for dead routers. It now demands that the drain never be `done` without `untested`.
