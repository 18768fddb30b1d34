# Behind borders, a stranger with the same RD hides a route even between offices of one site

Bug BD16. Fixed. Effect: routing.

**Found by** an independent test of the borders, BD16.

**How it showed.** A stranger in another site announced a prefix under a bank's RD. The bank's branch lost its own head office's
route.

**Cause.** A border chooses one route for each RD and prefix, even among routes that nobody imports.

**Fix.** A client that shares an RD is sent all the others' routes of it. So it sees the stranger and changes to its replacement RD, as with direct peering.
A rule that preferred the client's route was [a mistake](shared-rd-hides-another-pes-route.md).

**Test.** `OneClient.ItIsSentAStrangersRoutesUnderItsOwnRdAndNoOtherClientIs` and `tests/interop/test_shared_rd_behind_borders.py`.

**Cost.** The route is hidden for as long as the sandbox takes to send it again. That sandbox goes on being sent the stranger's routes, and discards them.
