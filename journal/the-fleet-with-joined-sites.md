# The fleet, with its sites' borders joined

Topic: runs. 1,000 machines could not be had. On 500, six joined sites never had all their customers protected at once. Four started, and then collapsed at peak, as did a lone site. Every run failed.

## The questions

They were written first.

1. **On 85 machines.** Do two joined sites keep each other's routes through a cut while both are patched, where a border has one small core? Does a lone site still [lose 0.32%](small-machines-with-ticks.md)? On one machine a datagram costs a tenth as much, so it cannot say.
2. **On 1,000.** Do twelve joined sites keep the promises while all are patched at peak and one is cut off? The goal is no reset, no unexplained update, at most 50 ms of loss around any move, and the median machine of each role at most half busy.
   No cluster of more than 500 was available. So the question went to `six-sites-small-machines`, the fleet's file with half its sites, and when that did not start, to `four-sites-small-machines`.
3. **On the same machines.** Are the collapses the code's, or the day's?

## Joining the borders

The lab's reflectors used to stand between the sites. With `--backbone joined` its gateways carry the borders' own sessions, and [it checks what those bring](../lab/peers.md#joined-sites).
The hard part is to change a member's model before its routers hear, as the origin is on another machine. To tell every change ahead would have stopped churn in a cut. To read the sessions between sites needs all of a site's members on one machine.
So each member's gateway reads what its borders send it, and the trunks check that afterwards.

The first model waited for both borders to withdraw a route, and blamed Perch when it rightly followed one. The next reported 243 and 276 wrong routes in twelve tiny sites that starved on four cores: it could not see that a route was back unchanged before a router had heard that it went.
That has a unit test. One more such run had no wrong route, but was starved less; two were starved too much to say. [FL3](bugs/lab-takes-a-marked-far-route-for-withdrawn.md) is still open.

`joined-sites-cut-off` passed with seed 2 once the first model was mended. So did a cut of 95 s among three sites, and four small sites on 37 namespaces with four seeds.
After a cut, the border that relearns more slowly drops the far site's stale routes, and sends them again. That was 12,000 needless withdrawals to one sandbox, and none to its routers.

## The runs

Each file was unchanged and played once. All but the lone site had `--backbone joined`. Only the operator's machine had four cores. On 500, each machine sent a datagram along its site's paths every 12 s, as this network stalls on idle ones.
The four sites had the best 333 of those 500, by their stolen time in the run before, and the best of these were I/O nodes. The others' machines were not chosen.

| | [two half sites](runs/scale/two-half-sites-joined.json) | [one site](runs/scale/site-collapsed.json) | [six sites](runs/scale/six-sites-joined.txt) | [four sites](runs/scale/four-sites-joined.json) |
| --- | --- | --- | --- | --- |
| machines; code; seed | 85; 5a4a676a; 130101 | the same; 130102 | 500; fee650e2; 130103 | 333; fee650e2; 130104 |
| verdict | **failed** | **failed** | **never reached time 0** | **failed,** and was stopped at 419 s |
| converged after | 110 s | 221 s | routes whole after about 450 s | 249 s |
| sessions reset, in the start; after it | 0; 0 | 75; **30,806** | about 4,400 ends | 1,823; **159,716** |
| packets lost | 0.17% | **16%** | | **11%**; 4.0% in the 30 s with no step |
| the longest loss around a move | 3.0 s | 419 s | | 388 s |
| packets reordered; misdelivered | 223,493; 1 | 323,550; 20 | | 849,289; 25,078 |
| unexplained updates | 0 | 5.1 million | | 38 million |
| wrong routes at the end | 0 | 0 | | not settled |
| changes of config counted as lost | 0 | 1 | | 202 |
| every host patched | in 196 s | no: blocked after 302 s | | in no site after 291 s |
| failovers of a customer's gate, with no gate killed | 988 | 647 | 7,938 | 1,133 |
| the median I/O node; host; controller, busy before the patch | 54%; 43%; 45% | 76%; 57%; 26% | 49%; 44%; 45%, with no traffic | 63%; 47%; 39% |

Each machine read its own `/proc/stat` every second, and a real-time thread noted how late it woke. From outside, the median of all 500 was 52% busy as the six sites waited, and 57% at the four sites' peak, with a third of them unused.

**The joining held** where the sites did. The two half sites kept each other's routes through the cut of 30 s, and six sites brought 450,000 sessions to the right routes.

**Six sites did not start,** because time 0 needs every customer protected at one moment, and 400 to 2,200 of 15,000 never were. With no traffic, a fifth of the gates and hosts had over 20% of their time stolen.
71% of the gates' failovers came within 3 s of a second with 40% stolen, which was a tenth of all seconds. 4,912 shadows were moved for lagging. One customer's table took 300 s more than the rest to reach its reflector, which was not traced.

**The collapses are full gates that stay full.** In the lone site two gates, the borders' standbys, were at 100% for 420 s, and had 85% of the loss. One had 166 customers and 11% of the load, as the first placement gave gates from 59 to 172.
505 moves failed, most because their term was superseded. The four sites had [the relief of slow gates](dropping-as-it-is-read.md#slow-gates) too. They made 7,878 moves for load, 1,996 more failed, and at a constant load the overload spread:

| at | 50 s | 120 s | 240 s | 320 s |
| --- | --- | --- | --- | --- |
| the median gate was busy | 60% | 70% | 91% | 95% |
| gates over 95% busy, of 108 | 12 | 31 | 43 | 55 |

That looks like [the first relief](small-machines-with-tables-at-the-gate.md#relieving-slow-gates-which-was-taken-out-again), which fed on itself. It is not proved, and the patch began at 130 s.

**Stolen time does not excuse that.** 97 to 98% of each run's loss came while the customer's gate had a fifth or more stolen. But a gate's stolen time follows its own load:

| busy, stolen time included | under 70% | 70 to 80% | 80 to 90% | more |
| --- | --- | --- | --- | --- |
| stolen, in the median second | 0 to 3% | 10% | 19% | 29% |

It stays at 29% on most full machines, with stops of about 40 ms, which looks like a cap on the machine and not like other tenants. Earlier entries put all of it down to those. Only in the two half sites, and at rest, was it often 45 to 80%.
**No stop explains them:** the longest of any machine under load was 210 ms in the half sites, 1.5 s in the lone one and 246 ms in the four.

**Wrong exits.** The evidence that was kept is all within one customer or its VPN. What we read of it shows a route followed seconds after it had changed, behind a full gate, or FL3. The kept evidence of config is of changes that were not yet in effect, nearly all behind full gates. None is reported as missing from the store, but the four sites' run was stopped.
A few routers heard an old connection speak after its successor, and the lab calls that a sign of a second owner. That was not traced.

## The code or the day

Five lone sites played `site-small-machines` at once, on the best 425 of the 500, dealt evenly. All had the newer lab, and an operator with one core. Those that still ran were stopped after 9 minutes, and only the lab's running counts were read.

| seed | fd3cb450, before the fair rate and the relief | fee650e2 |
| --- | --- | --- |
| 130105 | started in 199 s; by 322 s it had lost 2.4% and reset 5,463 sessions | was still converging |
| 130106 | never reached time 0; 9,700 sessions were down | never reached time 0; 4 were down |
| 130102 | never reached time 0; 13,900 were down | |

**So these machines break the older code too,** though its like lost 0.32% and reset nothing on another day. Whether the newer code is worse under load is neither shown nor excluded. The next run should play the relief against none, on machines on which both start.
