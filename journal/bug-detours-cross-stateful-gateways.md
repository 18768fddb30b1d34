# Behind gateways that track connections, a little loss stalls sessions for 2 s

Bug PX1c. Open. Effect: routing.

**Found by** an independent test of the fix of [PX1](bug-half-dead-gateway-parts-a-vpn.md), which brought it.

**How it shows.** Two gateways drop segments of connections whose handshake they have not seen. After an outage of 0.25 to 0.85 s, a route took 0.8 to 2.1 s to pass, where 0.2.1 took 0.6 s at most.
With `hold_s: 3`, such outages or a loss of 5% reset sessions to the borders. With 9 s none was reset.

A gateway that begins to drop BGP also resets some sessions with `hold_s: 3`, once: two of six in one run. In 0.2.1 they stayed down.

**Cause.** Both ends of a session used to keep to one gateway. Now [each goes on to the next](a-session-finds-its-path.md) at any timeout or repeat, and the session is stalled until both happen to be back at the first.

**Test.** Expected to fail: `tests/interop/test_detours.py`: `test_sessions_outlast_some_loss_behind_gateways_that_track_connections`.

**Until it is fixed.** Let TCP port 179 through the gateways without tracking its state, or leave the site's `hold_s` at 9 or more.
