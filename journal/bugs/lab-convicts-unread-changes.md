# On a saturated machine the lab reported packets that followed withdrawn routes

Bug G412. Fixed. Effect: tests.

**Found by** `ten-million.yaml` and `busy-gates-patched.yaml`, on a machine with a load above 100.

**How it showed.** Packets came out at the wrong circuit of the right customer, seconds after their route had changed. That looks like a gate which is behind what the peers have heard.

We made it happen again with all 11 nodes of `ten-million` on two shared cores. In two runs the lab kept the evidence of some 40 packets. No peer had heard of the change in any.
The second run also recorded what the TCP windows showed, and no sandbox had been seen to read the change. So the gate forwarded by its sandbox's table, and the sandbox was starved.

**Cause.** The lab means to count an unread change as a route delay. It failed to in two ways, each of which shows with a bare sandbox and no gate:

- A change is due 2 s after the last acknowledgement whose window shows it unread. The lab applied that before the last had come. With keepalives 3 s apart, it convicted the packets of the third second,
  and then learned that the change was still unread.
- A route of the backbone passed for stale only if both reflectors' sessions were lost. One is enough, if it was lost with the withdrawal unread.

Our first guess, packets that had sat in queues, was wrong: the ledger allows for those, and many of these took under 0.3 s.

**Fix.** The verdict on such a packet waits a hold time anyway. The packet is now cleared if an acknowledgement meanwhile proves that the change was unread when it was sent, or if one reflector's session was lost before it was seen read.
It still counts as lost. A change that any peer has heard, or that was seen read, excuses nothing more than before. The evidence says when each change was seen read.

**Test.** `tests/lab/checker_test.cc`: `UnreadChanges.AreNoMisdeliveryIfOnlyALaterAcknowledgementShowsThemUnread` and `UnreadChanges.OfOneLostReflectorLeaveItsRoutesInUse`.

**Cost.** None. Without such proof the lab still convicts: if the sandbox acknowledges nothing more before it has read the change, or reads nothing for 9 s. The second run above had 96 such packets.
Their evidence says "not seen read", or has a time of reading after the packet. A starved host does that, since it [replays before it reads](../replay-before-new-work.md).
