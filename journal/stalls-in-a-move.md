# A stall during a gate's move

Topic: packets. A move turned a gate's stall of 450 ms, which loses nothing, into a loss of 830 ms.

## The problem

In one run of three of `crash-80.yaml --seed 83212`, at ab2c139, a gate's move for load took 897 ms and lost packets over 264 ms.
[An older run](scale-runs.md) had lost some over 111 ms. We have the logs of neither. So we looked for every way in which one
stall can make a move lose packets.

The simulator stalled the old gate, the new gate, the owner or the shadow for 40 to 800 ms, as each signal of the move was sent.
That is about 200 cases, with one customer at 5,000 packets/s. We ran them with sockets that never overflow, and with sockets of
500 datagrams. What they showed of the old gate we repeated with real processes.

## What we found at ab2c139

| who stalls | the move took | lost | why |
| --- | --- | --- | --- |
| the old gate, for 450 ms, with no move | | 0 | Its socket keeps the frames. |
| the old gate, for 450 ms, before it has read its order | 820 ms | 830 ms | The first and second faults below. |
| the same with real processes, at 28,000 and 120,000 packets/s | 802 to 809 ms | 825 to 830 ms | |
| the old gate, for 450 ms, having read it | 830 ms | 0, or 321 ms with small sockets | The first fault. The loss is what its socket did not hold. |
| the new gate, for 600 ms, after the marker | failed | 828 ms | The third fault. |
| the owner, for 800 ms, in the handover | 2 ms | 799 ms | The fourth fault. |

1. **A pending move made the hosts leave a gate that had been silent for 400 ms.** The next gate then waited out rule 4's 825 ms,
   although the old gate had woken, and it no longer asked that gate anything.
2. **The old gate then kept sending frames to hosts that had left.** It parked them, and when the leader released it, it dropped
   the customer at once, before it had reclaimed them. The test for "is still relaying" read the steering of the round before.
3. **A new gate that stalled had nobody behind it.** The leader's repair also paid the 825 ms, and the old gate dropped frames
   meanwhile.
4. **A shadow did not count as in step until the owner had answered it in the new term,** so it could not stand in. We
   traced this one in the first code with a standby, which still had it.

Only the first fault makes a move last a little over 825 ms and succeed, so we take it for the cause of the 897 ms: the old gate
had been silent for 400 ms or more. The length of the loss then depends on what the sockets and queues held. We did not reproduce
264 ms exactly. The run with 111 ms is older than [reclaiming](reclaiming.md), when any silent host lost packets, and its report
does not show which it was.

## Now

The [standby gate](standby-gate.md) removes the first and third: a silent gate is replaced after 50 ms, and the same owner goes on
without waiting. A released gate now relays until it is quiet, and a shadow that has reached the mark is in step.

With real processes the same stall of 450 ms loses 0 packets of 171,899 and 0 of 723,845, and the move takes 60 ms (one run each).
The stalled gate's frames arrive late, and so out of order. In the simulator, of about 200 cases for a move and as many for a drain that leaves no
standby, none with a stall of up to 600 ms loses a packet. An old gate that stalls for 800 ms discards what it had queued, which is
51 ms of traffic, with a move or without. `tests/sim/stalled_move_test.cc` keeps the cases of 450 ms.

It also has a handover whose marker cannot get through, at 140 MB/s. The gate calls it off when its queue is half full, and loses
nothing. Without that check, 16,701 packets were lost.

## Wrong guesses

- **That the loss was what did not fit among the 16,384 parked frames.** The third busiest customer of `crash-80` has 28,000
  packets/s, which gives nearly 264 ms. But the loss was the same 830 ms at every rate from 5,000 to 44,000.
- **That `Merge`'s limits, or the window between two gates, lose frames.** They only delay them. At 60,000 packets/s of 1,000 bytes,
  120 cases with stalls of up to 600 ms lost nothing on the new code.
- **That the first exchange of keys between two gates loses the held frames.** A gate begins no handover until the next gate has
  answered it. The tests move to a node that has had no part in the customer's term.
