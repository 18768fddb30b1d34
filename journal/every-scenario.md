# Every scenario that fits one machine, with both backbones

Topic: runs. Of 39 scenarios, by their latest runs, 31 pass, 6 fail and 2 have no whole run with borders. With direct peering, 31 pass, 2 fail and 6 have no whole run. Some passed only after an earlier failure, and each failure is described below.

`drain-150`, `full-site`, `full-site-plain`, `ten-million`, `large-site` and `fleet-on-one-machine` are not among these.

**The machine was shared,** with builds and simulations at idle priority, and mostly with one to three other labs. Nodes were not pinned unless that is said below. Unmarked runs are of cf6ec576, on 20 cores. The others had 12:
¹ is c0158eb, ² has some of the fixes below, and ³ is 4b351960, which has them all, and the hosts and gates of cf6ec576. ⁴ repeats a failed seed alone and pinned, to tell a shortage of CPU from a fault.
A cell lists every run in order, with its seed.

| scenario | borders | direct |
| --- | --- | --- |
| `bad-network` | passed 78417 | passed 86657 |
| `blackout` | passed 53575³ | passed 62591³ |
| `broken-moves` | passed 3182 | passed 26364 |
| `busy-gates-patched` | **failed** 83413 | not played |
| `coming-and-going` | passed 34824¹; passed 5270 | passed 22389 |
| `controller-link` | passed 88935³ | passed 86166³ |
| `controllers` | passed 52551¹ | not played |
| `crash-80` | cut short 63550² | **failed** 12635; passed 12635⁴ |
| `crash-80-no-copy` | not played | **failed** 29505 |
| `cut-in-a-handover` | passed 6804¹; passed 94948; passed 30005; passed 1326 | passed 23269; passed 56022; passed 89722 |
| `first-drain` | passed 53040³ | passed 83055³ |
| `five-controllers` | passed 19365³ | passed 40485³ |
| `flood-at-slow-gates` | passed 46515² | passed 80016 |
| `flooded-drain` | passed 73395 | passed 49454 |
| `gate-move-cut` | passed 2580³ | passed 31632³ |
| `gate-silent` | **failed** 57229³ | **failed** 43510; passed 43510⁴ |
| `gate-uplink` | passed 19310³ | passed 46887³ |
| `gates-fail-on-one-machine` | passed 84206¹ | not played |
| `hostile-customers` | **failed** 34435¹; passed 81039 | **failed** 42538; passed 42538⁴ |
| `hosts-stall-together` | passed 97731 | passed 22072 |
| `hub` | passed 99056 | passed 50885 |
| `machines-fail-on-one-machine` | **failed** 99703 | not played |
| `mid-sized` | passed 50880 | passed 26918 |
| `mostly-ipv6` | passed 40263 | passed 21282 |
| `nearly-full` | **failed** 23943¹; **failed** 33094²; passed 33094² | passed 63472³ |
| `noisy-neighbour` | passed 23392³ | passed 25429 |
| `nothing-left` | passed 59673³ | passed 5317³ |
| `old-leader` | passed 12339³ | passed 59824³ |
| `old-routers` | passed 96848 | passed 52865 |
| `overload-is-not-healthy` | passed 57156 | passed 92298 |
| `overloaded-gates` | **failed** 98211¹; **failed** 98211² | **failed** 99318 |
| `partition` | passed 2630 | not played |
| `reflector-reboot` | **failed** 33173¹; **failed** 53910 | not played |
| `rejecting-firewall` | passed 41161³ | passed 42654³ |
| `shared-vnis` | passed 83779³ | passed 54218³ |
| `short-fuse` | passed 49345 | passed 93114 |
| `slow-hosts-under-churn` | **failed** 36686¹; **failed** 28177²; **failed** 28177²; passed 56869 | passed 76923¹ |
| `slow-leader` | **failed** 82630¹ | passed 64453² |
| `two-sites-cut-off` | passed 53307¹ | passed 94087 |

`twinned`, with its files' own seeds and backbone: 12 passed, and the one that is marked as an open bug failed as expected.

Left out are the first five runs (`coming-and-going` twice, `two-sites-cut-off`, `nearly-full`, `controllers`), which shared 12 cores with a sixth lab. Hosts got 3.5% of a core each. One failed, and four were stopped.
Two had hundreds of resets, and packets that left by routes which had been withdrawn 17 to 46 s before. That was not traced.

## What was mended

- In Perch: [an overloaded gate sends from one port](one-port-in-an-overload.md), and [a border reads a backlogged client out of turn](bugs/slow-border-silences-a-client.md).
- The lab is stricter about [undelivered changes](bugs/lab-excuses-undelivered-changes.md).
- The lab was wrong about borders in four ways, and each fix asks less of them than before: [arrivals](bugs/lab-changes-a-route-that-is-still-arriving.md), [memory](bugs/lab-ignores-memory-for-borders.md),
  [a border's window](bugs/lab-misses-a-borders-window.md) and [a sandbox's](bugs/lab-takes-a-closed-window-for-a-reset.md). Somebody other than their author reviewed them.

## What still fails

None of these has a quick test yet.

**`reflector-reboot`,** alone and pinned, reset only the eight sessions that it must. But its gates were overloaded through the drain: the delay at the 99th percentile was 393 ms, against 20, and the lab offered 96% of its load.
**114 packets of four customers left by a route that had been withdrawn some 2 s before,** while border A was taking in its reflector's table again and being moved. In three of the four, peers had already heard the withdrawal.
That fits A's old copy coming after B's withdrawal, which would end when A catches up; no route was wrong at the end. It is inferred, and not traced. On 12 cores the site did not reach time 0 in 200 s: idle, it took ten of them.

**`machines-fail-on-one-machine`** kept every promise, but sent customers 48 unexplained updates. Those with evidence came within 0.7 s of a change to their route, which again fits one border that lags the other. A node waited for a core for half the run.

**`busy-gates-patched`,** alone and pinned, reset no session, and lost 13% of its packets: 21% of the heavy customers' and 5.6% of the others'. Six gates lost nothing of the 2.2 million packets a second.
Four were overloaded whenever two were away. So a gate in user space carries between 370,000 and 550,000 of these a second here, besides the probes.

**`crash-80`,** beside two other labs, restarted three full tables whose shadows were behind. The API had last called two of them protected. A node had waited for a core for 39 of the 50 s. Alone and pinned, the same seed lost no packet and no session, and recovered in 2.0 s. So a shortage of CPU can still cost the sessions of a customer that is called protected.
With borders it took 307 s to converge, as border A shares a host with all eleven full tables. That run was stopped 3 s after the crash, with no reset or lost packet until then.

**`crash-80-no-copy`,** beside two other labs, lost 4 of 39 million packets, and withdrew 106,851 routes from the backbone, where it may withdraw none. Its last tables recovered 78 to 80 s after the crash,
so End-of-RIB was probably forced before they were whole. A node waited for a core for 53 of the 170 s. It was not played alone.

**`overloaded-gates`** asks of gates on 15% of a core about all that they can do for the light customers alone. Those lost 29% with borders, and now lose 0.36%, against 0.1; with direct peering they are within that.
Their delay at the 99th percentile is 754 and 63 ms, against 50. In a run of 14 s, a1e777d missed that limit too.

**`gate-silent`** may lose packets for 100 ms, of which the lease takes 77. With borders the worst gap was 100.8 ms. With direct peering two customers lost packets for up to 0.4 s while two gates carried the load of three,
and **21 frames came from a replaced gate a second after it woke,** where half a second is allowed. A node waited for a core for 32 of the 80 s. Neither was traced. Alone and pinned, the same seed passed, with a gap of 84 ms.

**`hostile-customers`** missed only its stall of 20 ms, with 27 and 37 ms. Alone and pinned, the second of those seeds passed.

**`slow-leader`** with borders had made 1,750 of 2,500 moves after 200 s, and may take 150; it was stopped. With direct peering it took under 80 s. Both needed 9 of the 12 cores, and in its last minute, when it lost packets, it had another lab beside it.
The slowed leader's profile is flat: a third is its own loop, and a quarter is the kernel stopping its 61 threads.

**`slow-hosts-under-churn`** passed its last run with borders, but has little margin. Routes are up to 50 s late with either backbone.

## Tried, and not kept

| | |
| --- | --- |
| A host's turn of long work timed from its own start, and not the round's | Routes were no sooner in `slow-hosts-under-churn` (54 s against 53 and 58), and the crash then reset 40 sessions. That is the second run with seed 28177. |
| Dropping a diverted sender's queued data after 50 ms, and not 500 | In 9 s of `overloaded-gates` the light customers' 99th percentile fell from 688 to 279 ms, and their median rose from 25 to 53. One run each. |

## For whoever plays these next

Linux gives one weight to all the processes of a session, and the lab's I/O nodes take most of it. So a host can weigh no more than an idle compiler in another session: raising the lab's session doubled the hosts' CPU time.
Unpinned nodes also wait for a core while others are idle. A small scenario takes 1.5 to 4 cores, and all of these with both backbones an estimated ten core-hours.
