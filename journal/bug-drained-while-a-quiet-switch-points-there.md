# An I/O node is "safe to switch off" while a switch whose stations do not answer still points at it

Bug KN16. Open. Effect: drain.

**Found by** a reading of the project's own records, KN16.

**How it showed.** In the simulator, a switch with a static entry for the gate sent nothing during that gate's drain. The drain was `done`, and turned `blocked` once frames came again.

**Cause.** [Only stray frames show](bug-drained-while-a-switch-still-sends-there.md) that a switch has not followed.

**Fixed in part.** After a change of gate the sandbox asks one station behind each of the customer's switches for its address. An answer that reaches the old gate is relayed, and the new gate then has the sandbox ask again.
So an idle circuit blocks the drain as a busy one does, until its switch follows. That costs one ARP or ND request for each switch and circuit, and two a second while a switch floods or has not followed.

**Tried.** At first every reminder of a switch drew an answer. Of two switches with one address, the one that had followed then cleared the other's `switch_not_following`. Now only a relayed frame draws one.

**What remains.** A switch that passes no frame at all looks like a customer's router that is switched off. To wait for it would hold a drain for a whole hold time whenever any of the node's routers has just failed; that was argued, and not built.
The core's gateways are not asked either, as all of a gate's customers would ask at once. And a drain still [misses a doomed session](lost-sessions-in-a-drain.md#what-it-does-not-see).

**Until it is fixed.** Give switches no static entries for sandboxes, and look at the drain again just before you switch the node off.

**Test.** `tests/sim/quiet_switch_test.cc` has both the part that is fixed and the part that is not.
