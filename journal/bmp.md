# BMP

Topic: operating. Each sandbox has its own connection to the collector, with a bounded queue.

## The problem

A collector's view must stay right across a move and a failover, and no collector may hold up BGP. A sandbox without one
must pay nothing. The options below were argued; only the chosen ones were built.

## Whose connection?

- *One for each host*, in the kernel. It needs fewest connections, but every move becomes Peer Down and a whole table on
  another connection, in no certain order with the first. A drain would look like an outage to the tool that is watching
  it.
- *One for each sandbox*, by our own TCP over the core circuit. **Chosen.** It is state like any BGP session's, so the
  journal and the copy carry it with no new mechanism. The price is a connection for each customer. Without a collector
  it is a null pointer.

## Where do the routes come from?

- *The change log* that peers read. It has best paths only, and BMP wants every peer's, before policy.
- *A set of changed prefixes for each peer.* It never starts over, but it is as large as the table, and would need its
  own piecemeal copy.
- *Send routes as they arrive, into a bounded queue; on overflow say Peer Down, and later walk the table.* **Chosen.**
  Its state is a cursor and 512 kB at most. The walk is needed anyway for a collector that connects late. Changes ahead
  of the cursor are not sent, so a peer that is sending a full table costs the queue only what lies behind it.

The weakness: a collector that is always slower than a peer's churn never gets in step. It is told so by each Peer Down,
and `overruns` counts them. The walk sends one route to a message; it was not measured on a full table.

UPDATEs are encoded anew rather than passed on as received, so that the walk and the live feed say the same of a route.

## A restart leaves a connection behind

A sandbox that restarts has lost its TCP state, and a collector never sends, so it would keep the old connection and its
routes for ever. A reset from a stale copy may be out of window, and with no copy there is nothing to send one from. So
the source port is fixed: the new SYN draws an ACK from the old connection, which gives the exact number for the reset
(RFC 9293, 3.5.1). `tests/interop/test_bmp.py` kills owner and shadow and sees pmbmpd close the old connection.

## A wrong guess

The first runs against pmbmpd failed with thousands of routes too many. The test was at fault: it expected pmbmpd to log
a deletion for each route after a Peer Down, and it logs only the Peer Down.
