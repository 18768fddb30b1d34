# Broadcast ARP in a neighbour's name could use up a low `control_pps`

Bug KN101. Fixed. Effect: routing.

**Found by** a reading of the project's own records, KN101.

**How it showed.** In a unit test with `control_pps: 200`, 5,000 broadcasts a second left no room for the neighbour's own frames.

**Cause.** The gate lets that many broadcasts through whatever the limit is, and the sandbox charged them to the bucket of the sessions.

**Fix.** Broadcasts get at most an eighth of `control_pps`. A flood that knows a session's ports or discriminator cannot be told from the session, and is still [not promised against](../../docs/guarantees.md).

**Test.** `Broadcasts.InANeighboursNameLeaveMostOfALowLimitToItsSessions`.

**Cost.** With a `control_pps` under 8,000, hosts get fewer than 1,000 answers to broadcast ARP and ND a second.
