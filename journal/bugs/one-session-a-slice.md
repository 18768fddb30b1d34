# On a slow host, a session waits a turn for each other busy session of its customer

Bug L13. Fixed. Effect: overload.

**Found by** the project's own tests.

**How it showed.** With [L10](failed-handover-starves-the-host.md). With that cause and L11's out of the way, a session still went unread for over 11 s.

**Cause.** One session could use a slice's whole budget for reading, so with four busy ones each was read at every fourth turn.

**Fix.** Each session that has input gets a share of the slice. What they leave goes to those that have more.

**Test.** `tests/bgp/slices_test.cc`: `EveryPeerThatHasInputIsReadInEach`.

**Cost.** A journal replays differently than in earlier builds, none of which was released. Beside one of those, a shadow diverges and the customer is unprotected; [releases.md](../../docs/releases.md) says so.
