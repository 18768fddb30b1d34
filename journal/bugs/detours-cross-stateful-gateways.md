# Behind gateways that track connections, a little loss stalls sessions for 2 s

Bug PX1c. Fixed. Effect: routing.

**Found by** an independent test of the fix of [PX1](half-dead-gateway-parts-a-vpn.md), which brought it.

**How it showed.** Two gateways drop segments of connections whose handshake they have not seen. After an outage of 0.25 to 0.85 s, a route took 0.8 to 2.1 s to pass, where 0.2.1 took 0.6 s at most.
With `hold_s: 3`, such outages or a loss of 5% reset sessions to the borders. With 9 s none was reset.

A gateway that begins to drop BGP also resets some sessions with `hold_s: 3`, once: two of six in one run. In 0.2.1 they stayed down.

**Cause.** Both ends of a session used to keep to one gateway. Now [each goes on to the next](../a-session-finds-its-path.md) at any timeout or repeat, and the session is stalled until both happen to be back at the first.

**Fix.** The two ends no longer have to guess right together. The answer to a repeat goes by every gateway, so the sender searches alone, and its timer backs off only once each gateway has had a try.

That still failed the test in two runs of three, with or without [ticks](../hosts-run-by-ticks.md). A timeout that had backed off to 1 s tried the good gateway only every 2 s, and a repeat could undo the step of the end's own timer.
So the back-off now stops where each gateway is tried once a second, and a repeat moves only an end that has nothing in flight. With both, 17 runs of 17 passed; with the first alone 6 of 7, and with the second alone 1 of 4.
Forgetting the back-off at any progress passed 8 of 8, but a path that has become slower would then never yield a sample.

**Tried.** Sending the retransmissions by every gateway too. That passed the test with real gateways, but progress then proved nothing about the way, so later routes paid 100 ms again and again. Five tests in virtual time failed.

A gateway that tracks connections and begins to drop BGP still costs its sessions one reset, as the other has not seen their handshakes.

**Test.** `test_sessions_outlast_some_loss_behind_gateways_that_track_connections` in `tests/interop/test_detours.py`.

**Cost.** One more bare ACK for each further gateway, in answer to a repeat.
