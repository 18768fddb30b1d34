# After a leader's crash, events that a client has read are gone, and their numbers are used again

Bug KN7. Fixed. Effect: status.

**Found by** a reading of the project's own records, KN7.

**How it showed.** With scripted nodes, a client read 20 new events, and the leader lost power at once. The next leader's last event had a lower number than the client had been told.

**Cause.** Events were told at once, and stored up to a second later. Those of sessions were not stored at all.

**Fix.** Each [is stored](../recorded-incidents.md#events) in the transaction that has the fact itself, and so before anybody is told. A new leader also no longer repeats a `promoted` event. The sessions' events now outlive the loss of both hosts and the leader; the sandbox's own longer history still goes with its last copy.

**Test.** `AfterAnElection.NoEventsNumberIsGivenOutAgain`, and `OnRecord.AFollowerGetsEachChangeOfASessionOnceThoughTheLeaderDiesBeforeItReads`.

**Cost.** That of [the design](../recorded-incidents.md#cost).
