# A patch that can be left alone

Topic: operating. A patch begins a wave only if the longest so far would fit its window, tries waves out with customers on them, and sends the site its report with each renewal of its claim.

## The problem

In a trial as a carrier, SIGTERM left two nodes drained and no report. There was no trial rack, window or check. A patch of 2,501 customers passed its check of room and then starved its nodes, and its moves pushed the nodes' events out of the history.

## The window

Nothing says how long a reboot takes until one has been seen. Beginning the first wave regardless would break the promise on the night that matters, so it is allowed `--timeout`, or what the operator says.
Timings are in the log, so the second night knows them. A drain can be taken back and a command cannot, so the window is judged before the drain, all through it, and never after.

`05:00` at ten past five means tomorrow, which would turn a late start into a patch by day. So a time without a date must be within 12 hours.

## The soak

A host comes back empty, and a soak of it would prove nothing. So a wave that is tried out is refilled first, which moves its customers a second time.

Running the check once before the first wave would catch a typing error. But a check for the new kernel must fail then. So only its syntax and its first program are looked at.

## Where the report is kept

| option | verdict |
| --- | --- |
| Only the log | The web page cannot see it. It stays, for a leader of 0.2.1. |
| A new key in etcd | 0.2.1 refuses to lead at a key that it does not know, so one patch would close the way back. |
| **A segment of the events, sent with the claim's renewal** | 0.2.1 ignores the body, and at worst writes over the segment. It takes no ticket, and no line of the audit log. |

Events that are of no customer are written twice, the second time to 17 segments of their own. Moving them when they are about to be dropped would save the writes, but memory and etcd drop at different moments.

## CPU

Counting sessions, BFD and changes needs a price for each, and those fell threefold within one release. Each node reports its thread's CPU time instead, and the check divides the sum among those that would be left.
That overstates the need, as heartbeats and half-empty batches do not move with the customers. It is the median of a minute, or the copies of one wave would stop the next. It knows no daily peak, and not how many cores a machine has.

## Readers and expiry

0.2.1 would overlook a new field, and so honour an expired token for ever. Storing it in format 6 would keep 0.2.1 from leading for as long as billing had a token. Marking it as revoked would let it come back after
an admin was told that it does not exist. So 0.2.1 is shown a token of no customer: it can do nothing, and can be revoked.
