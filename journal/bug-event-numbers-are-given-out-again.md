# After a leader's crash, events that a client has read are gone, and their numbers are used again

Bug KN7. Open. Effect: status.

**Found by** a reading of the project's own records, KN7.

**How it showed.** With scripted nodes, a client read 20 new events, and the leader lost power at once. The next leader's last event had a lower number than the client had been told.

**Cause.** Events are [told at once, and stored up to a second later](session-history.md).

**Until it is fixed.** After an election, read events by their time, and not from the last number.

**Test.** `tests/controller/forgotten_state_test.cc`. No fix has been tried.
