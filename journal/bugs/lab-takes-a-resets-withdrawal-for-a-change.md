# The lab took a reset's late withdrawal for that of a later change

Bug TK1. Fixed. Effect: tests.

**Found by** the simulator, with seed 3, `--two-builds` and `--backbone borders`, at 202b2ce6d.

**How it showed.** Two packets left by a route that its router had withdrawn 0.5 s before, and counted as signs of a second owner. The gate was losing 23% of its packets.

**Cause.** Every update for that prefix was traced:

| s | |
| --- | --- |
| 3.61 | BFD resets the router's session, and the sandbox withdraws its routes. |
| 5.35 | The session is up again, and the router sends its table, with the route. |
| 5.57 | The router withdraws the route. That segment is not acknowledged for a long while. |
| 5.78 | The sandbox passes on the route of that table. |
| 5.84 | A reflector at last gets the reset's withdrawal, and then the route. **The lab takes the first for the change of 5.57.** |
| 6.10, 6.13 | The two packets follow the route, which all peers hold. |
| 6.15 | All peers get the true withdrawal. |

So Perch forwarded by what it had been told, and had told its peers. The lab already allows a withdrawn route while its router's session has lapsed, but not for a change that was both heard and still awaited.

**Fix.** It allows that too, if the router's acknowledgements have yet to show the change read. Without a lapse of that very session the packet is still convicted.

An independent review found that this excuses more than before, but no new kind of packet: under the same lapse, one that was sent later was excused already.

**Test.** The same seed at that commit passes with the fix, with the same digest. `UnheardRouters.AreNotTakenForHeardByTheLateWithdrawalsOfTheirReset` in `tests/lab/checker_test.cc` plays the story by itself.
