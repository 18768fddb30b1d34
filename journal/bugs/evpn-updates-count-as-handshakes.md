# An I/O node reset its EVPN sessions when the fabric sent over 100 messages a second

Bug CT17. Fixed. Effect: routing.

**Found by** an independent test of the circuits, CT17.

**How it showed.** With eight leaves that each learnt 40 MAC addresses a second, two I/O nodes lost over 50 sessions in 15 s. A table of 300,000
routes could never be loaded.

**Cause.** `StreamSet::may_read` rations TLS handshakes, and took any stream with no TLS session for one that is about to begin one.
A stream to a router never has a session, so each read of it was charged, and the stream was ended when the ration ran out.

**Fix.** It asks `Stream::awaits_handshake`, which is false for a stream without TLS. Such reads no longer use up the ration of real handshakes either.

**Test.** `Loop.ReadsFromARouterAreNotRationedAsHandshakes` in `tests/runtime/event_loop_test.cc`, and
`tests/interop/test_evpn_updates_count_as_handshakes.py`.
