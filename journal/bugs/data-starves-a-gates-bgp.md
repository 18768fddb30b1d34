# A gate whose core was full of data lost its sessions, and did not recover

Bug G502. Fixed. Effect: overload.

**Found by** `full-site-plain.yaml`.

**How it showed.** Hold timers expired from 6.7 s after the load began. By 34 s, 72,993 of 75,000 sessions had been reset, and their tables were being sent again through the same cores.

**Cause.** An I/O node there has one core, and its 12,500 sessions took 0.69 of it with no data at all. The lab gave the card's queue as large a share as the node's thread, so a full queue left that thread half.
A real card's full queue is polled by `ksoftirqd`, which has a ninth of the thread's weight. So the lab was wrong, and Perch had little slack.

Two thirds of the thread's time was sending, and most of that the receiver's side of the veth. It also sent more in a round than it read the ACKs of.

**Fix.** The card has the usual share of a core. And in Perch, with each gain by itself, in cores for one gate under the site's churn and no data:

| | without it | with all |
| --- | --- | --- |
| A customer's segments toward its routers share a source port, so that one UPDATE for 28 routers passes through the kernel as one run. That is 14,000 messages a second for 23,000. | 0.62 | 0.56 |
| Where the kernel forwards, a round of mostly control traffic is followed by a pause of seven times its cost. Together they last 3 ms at most. | 0.65 | 0.56 |
| An overloaded node reads its control queue for as long as the rest of its round took. | not overloaded there | |

Those are one run each, side by side. The third gains little in the simulator: 2 packets lost for 41 at the edge of overload, and no session saved beyond it.

The whole site, with tables of at most 60,000 routes and a drain at 8 s, one run each:

| | resets | drain |
| --- | --- | --- |
| Perch's three changes | 64,370 after 24 s | stuck |
| and the card's share | 0, though 61% of the packets were lost | 5.3 s |
| as committed, with seed 90412, while other work took 9 cores | 0; the lab offered 1.5 million packets/s, and 43% were lost | 6.2 s |
| the same at a quarter of the packets, with seed 27744 | 0; 1.3% were lost | 9.8 s |

So the share decided it. It was not tried without the other three. The first two runs also shed segments, which was [taken out](gate-too-slow-for-bgp.md) afterwards.
With its full tables the scenario was started once more, beside a load of 100, and had not reached time 0 after 150 s.

**Tried.** Huge pages for every heap, and `--linger-us 1900` for every node. Each left the packets' loss as it was, and with the second the sessions still expired.

**Test.** `tests/node/many_segments_test.cc`, and `tests/runtime/excess_test.cc`: `AndDataGetNoneOfTheTimeThatALongRoundEarnsControl`. Only the scenario shows the share and the pause.

**Cost.** At a busy gate, control traffic and each hop of a handover wait up to 3 ms. A dead member of a bonded link takes all of some customers' sessions behind that switch, in place of some sessions of all.
