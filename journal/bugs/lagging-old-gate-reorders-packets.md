# A gate's move reordered packets if the old gate was behind

Bug OV1. Fixed. Effect: routing.

**Found by** `gate-drained-at-peak`, `busy-gates-patched` and a drain of `full-site` with full gates, which reordered 57,000 to 101,000 packets each.

**Cause.** The new gate holds what a switch sends it directly, so that it does not overtake what the old gate still relays. Three things ended that too soon.

1. The old gate answered the new one's questions from its fabric socket, which it reads first. So it had "nothing to relay" with the customer's frames deep in its other socket, or in its backlog.
2. The wait ended after 25 ms or 4 MB in any case. A gate that is relieved for being overloaded is further behind than that.
3. It so ended before a slow owner's announcements had taught the other circuits.

In standard VXLAN a heavy sender's frames also passed each other as it was diverted to the excess queue, which had a turn while its earlier frames lay in the data queue, and as the overload ended. That was found by reading.

**Fix.** The old gate answers once it has read its sockets up to the question and has none of the customer's frames left. A frame waits for two answers to questions that were put after it came, so the
wait is as long as the old gate's lag and needs no timer. The frames then join the customer's backlog, where they used to be forwarded in one go.
The excess queue is not read until the data queue has been read up to the diversion, and is read first once the overload is over.
At first an empty excess queue took the data queue's turn then, and a test that marks both readable in every round never ended.

**Tried.** At first the new gate gave up on an old one that it doubted, after 30 ms of silence. On a machine of which a third was stolen, 4,864 packets were still reordered. It now waits until that gate counts as down.

**Test.** `tests/sim/stalled_move_test.cc`: `KeepsPacketsInOrderThoughTheOldGateIsFarBehindWithItsSocket`.

**Cost.** The wait ends a second after the handover, so a gate that lags by more [still reorders](old-gate-over-a-second-behind.md). If the old gate dies just after it has handed over, the customer's packets wait 400 ms, and a lost question costs 50 ms. Beyond 32 MB they are dropped.
A gate of release 0.2.1 answers at once, as before. Packets of two circuits can still pass each other [if the owner is slow](new-gate-teaches-circuits-one-by-one.md), and those of a flow
if the kernel takes a customer over from an overloaded thread, or an overloaded gate [changes its source port](../one-port-in-an-overload.md).
