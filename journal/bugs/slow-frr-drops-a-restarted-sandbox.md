# A reflector running FRR that is short of CPU can drop a restarted sandbox's routes for a few seconds

Bug G490. Open. Effect: routing.

**Found by** the audit, in one run on four busy cores, after every host and I/O node had been killed.

**How it showed.** FRR 8.4.4 lacked two customers' routes at two looks a second apart, though it should have kept them through a graceful restart. BIRD kept them.

In the capture of one, FRR took 1.1 s to answer the new sandbox's OPEN, established the session, and closed it 38 ms later with no NOTIFICATION.
A second loss of the session before End-of-RIB ends a graceful restart (RFC 4724, 4.2).

**Cause.** Probably a race inside FRR, which a scripted peer provokes without Perch. A second or two after a session has ended, FRR restarts that neighbour's state machine. For a passive neighbour it then queues the event "connection failed".
If an incoming connection becomes Established before that event is handled, the event closes it. With `debug bgp neighbor-events` the log has `TCP_connection_open_failed (Established->Clearing)`.
The audit's run had no such log, so only the symptom ties the two together.

| scripted peers that restart gracefully, against FRR 8.4.4 | restarts | new sessions closed |
| --- | --- | --- |
| all of bgpd stopped for 95% of the time, with the old connection reset before, after or never | 1,356 | 0 |
| bgpd at the lowest weight beside a busy loop, with the old connection reset at a random moment | 120 | 10, each with that line |
| the same, with the old connection never reset | 48 | 0, but the line came once more at the first start, with no old connection |
| the same, with the new connection given up as the old one is reset | 48 | 0 |

**Wrong guesses.** We first thought that FRR applied the old connection's error to the new one, and that a sandbox should give up a connection in OpenSent when it resets the peer's old one. The log never shows that,
and the next connection can meet the same timer, so the last row is too small to count and this was not built. Nor is it FRR's timer for a stuck send queue.

**Not tried.** A sandbox could hold back its KEEPALIVE until FRR's timer has passed, but that would add seconds to every recovery, and a slower FRR would still be late. FRR could be told to connect too, but a connection that is refused should queue a like event.

**Test.** `tests/audit/test_audit.py`: `test_every_check_fails_on_a_doctored_record` shows it only by chance. Its mark excuses no run that has any other violation.

**Until it is fixed.** Give FRR a core of its own, or use a second reflector.
