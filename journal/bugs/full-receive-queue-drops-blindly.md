# In the kernel, one customer's flood fills a receive queue, which drops everybody's packets

Bug KN38. Fixed. Effect: overload.

**Found by** a reading of the project's own records, KN38.

**How it showed.** A gate at tc had one receive queue, on a core of its own that forwarded about 230,000 packets a second. One customer sent 400,000 for 8 s.
Another customer lost 736 pings, all through the flood.

**Cause.** A queue drops before any program runs, and the program spent as much on the flood's packets as on any others.

**Fix.** While a core's queue stands, each customer is held to one rate there (`fib/fair_share.h`), and the excess is dropped before the route is looked up.
A thread finds that rate from what Linux counts for each core (`offload/share_control.h`). The same flood then cost the other customer 4 pings, all in its first 0.14 s.
That start is [still open](receive-queue-overflows-before-it-is-shared.md).

**Tried.** A program cannot see the length of its queue, so the work was in finding a sign of it.

| sign | |
| --- | --- |
| the card's count of drops | Not built. Many drivers read it once in a second or two, and a virtual card's drops are counted outside the machine. |
| gaps between packets | Not built. A core that is taken away looks like one that is idle. |
| `time_squeeze` | It never moved. With one queue on a core, a round ends after 64 packets and never uses up its budget of 300. |
| full polls alone | The flooder was held to 8,000 packets a second. Interrupt moderation fills polls on a core that has time to spare. |
| full polls and no idle time | Beside a busy thread it dropped 0.5% of 700,000 packets a second, which took half the core. |
| **the same, and threads get at most about half** | Idle time is told in steps of 10 ms, so the rate rests in a band, and is not probed upward until the queue fills. |

**Test.** `tests/offload/fair_share_test.cc`, and on real processes `tests/interop/test_full_receive_queue.py`.

**Cost.** Those who flood get less than the core could forward, as dropping takes time and an eighth is kept spare: 30,000 to 60,000 a second in that test. For a minute after a flood, a customer that
sends more than the flooder was left loses packets until the rate has risen, for some tenths of a second. Each packet costs one more call, and a thread wakes 100 times a second.
