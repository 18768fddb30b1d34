# Simulating a site

Topic: testing. A whole site runs in virtual time, with faults that lie in wait for the protocol's signals.

## The problem

The ownership rules are about moments a few hundred microseconds long: a crash between the marker and its return, a
gate that wakes with a full socket. Real processes hit those by luck, and never twice.

## The choice

The nodes were written against `runtime::Network` from the start, so the only question was who plays the peers.
Sandboxes could peer with each other, which needs no new code, but then both ends share every mistake. The lab's
speakers and checker are independent, and needed only to be kept free of sockets. A seed costs about 40 ms of CPU and
starts about nine terms.

Faults at random times would seldom land inside a handover, which lasts 0.3 ms of a 4 s run. So seven in ten lie in
wait for a signal of the protocol.

## What it found

The first 4,000 seeds gave 25 failures, on code that already passed `first-drain.yaml` and its unit tests. None was two
owners; the rules held. They were all in what the rules leave open.

| found | cause | now |
| --- | --- | --- |
| One one-way cut reset every session (6 of the 25) | An owner that could send but not hear went on alone after 250 ms, and so put the mark beyond its shadow just before the promotion at 500 ms | It goes on alone only while it hears its gate |
| BFD fell during a gate's pause | The sandbox blamed its peers for our own deafness | Its timers stop while the gate is silent |
| Acknowledged config was undone (3) | A promoted shadow had been cut off from the controllers as well. The controller's "in effect" cannot reach a host that it cannot reach | Segments carry the revision, and the gate refuses a successor that lacks it |
| The same again, once in 20,000 | The gate forgot that revision with each new term | It is inherited, like the mark |
| A stand-in forwarded by withdrawn routes | Its owner had gone on alone | No stand-in then |
| The same again, once in 20,000 | At the marker the owner let its held segments go, "as the target will have the journal". But a handover can be called off | They wait for the shadow like any others |
| Packets came out 1.5 s late | A paused gate passed on what was in its socket | Dropped after a pause longer than the expiry |
| A new session was reset for the old one's BFD failure | Each end hears of the failure up to a second after the other | We wait for BFD before reconnecting, and ignore the peer's late word |

The rest were the checker's faults: it took a packet that rightly followed a covering route for misdelivered, and a
retransmitted NOTIFICATION for a second owner. [judging-a-run.md](judging-a-run.md) and [lab-model.md](lab-model.md)
have the rules as they are now.

## Every rule is needed

A script, since replaced by [`scripts/mutate`](planted-faults.md), removed one rule at a time. With all in place, the
2,000 seeds pass. The first column of counts was recorded in bbf5349. The second, and the examples, are from a run at
7d212de.

| removed | seeds that failed, of 2,000: at first | later | the first of them |
| --- | --- | --- | --- |
| 1: a promotion shuts the old owner out | 39 | 23 | seed=36 ordeal=chaos customer 1: io-0 let out epoch 4 after its shadow had spoken |
| 2: silence is not leaving | 6 | 6 | seed=202 ordeal=chaos customer 1: io-1 let out epoch 2 after io-0 had started term 6 |
| 3: a restart says nothing of what came before | 1 | 1 | seed=1106 ordeal=chaos 8 signs of a second owner reached a peer |
| 4: what a host sends expires | 13 | 15 | seed=15 ordeal=chaos customer 1: io-1 let out epoch 2 after io-0 had started term 6 |
| 4: the new gate waits out the expiry | 1 | 1 | seed=1450 ordeal=chaos customer 1: io-2 let out epoch 6 after io-0 had started term 8 |
| 5: segments wait for the shadow | 22 | 25 | seed=40 ordeal=one_fault 3 sessions were reset |
| 5: only a copy that has reached the mark resumes | 24 | 13 | seed=6 ordeal=chaos 4 signs of a second owner reached a peer |

Two of them are caught by a single seed, so the few hundred seeds in `scripts/test` would not notice their loss. Unit
tests in `tests/ownership` and [the Spin model](../spec/README.md) guard those.

## The first 100,000 seeds

Two failed, 53742 and 91414, and both lost packets after the site had recovered. Our guess was an unresolved gateway on
the core, and asking for it sooner changed not one byte of the run. It was the IPv6 next hop of a customer's router. A
sandbox that starts afresh learns that by neighbour discovery, which nothing waits for, and the bad weather had taken
its first requests.

| seed | what happened | what changed |
| --- | --- | --- |
| 53742 | the third request was answered, but only 32 packets could wait, however small | the bound is in bytes, as Linux's is: 128 kB, a packet counting for 1 kB at least |
| 91414 | after three requests all waiting packets were refused, even one that had come 70 ms before | a packet that comes after the last request earns one more |

Asking more often than once a second would go against RFC 4861's default, so we did not. At real rates a lost request
therefore still costs that next hop most of a second's packets.

## Seed 87124, and when a site has recovered

At 26567d6 one seed of 100,000 lost a packet after the site counted as recovered. BFD at the switch shows why. Under 40%
loss, the sandbox's end timed out at about 1005.6 s, while BGP was still opening, and the packet that said so was lost.
BGP came up at 1005.65. RFC 5880 allows an end that is down one packet a second, so the router's timer ran out first, at
1006.33, and it reset BGP. The simulator had called the site recovered at 1006.3. Both ends did as the RFC says, so the
oracle was wrong.

| option | |
| --- | --- |
| Wait a fixed second more | It would hide as much of any other slow recovery, and depends on the BFD interval. |
| Ask the router whether its BFD is up | It was. Only the sandbox knew better. |
| **Wait until both ends have said "Up" since the faults ended** | It is read from the wire, takes one interval when all is well, and never ends if BFD stays down. |

The oracle is stricter than before in two ways: BFD that never comes back fails a seed, and so does a reset after
recovery. At 8099331, seed 87124 has the same story and passes. With the BFD condition taken out it fails again with
the old digest, and so do two tests of `tests/sim/recovery_test.cc`. Later commits draw other faults from each seed.

## What 100,000 seeds had not found

Scenarios written from outside broke three promises that the simulator had passed. It had never drawn those faults, or
had drawn them only in `chaos`, where any loss is allowed. Its faults lasted 6 s, its leaders were 3 s old, its routers
always came back, and its firewalls only dropped. With new ordeals it finds all three, on the product of 8099331:

| fault in the product | ordeal | seeds that failed | the first |
| --- | --- | --- | --- |
| A gate's move over a bad path between I/O nodes loses packets and sessions | `moves` | 21 of 400 | 10: 1,197 packets lost, 1 reset |
| A refused connection is taken for proof of death | `firewall` | 64 of 400 | 5: io-1 let out epoch 6 after io-0 had started term 12 |
| A fault is dated from the leader's start: routes are withdrawn too soon | `restart` | 65 of 400, all under an old leader | 5: 130 routes withdrawn |
| The same: routes are kept too long | `routers_away` | 16 of 100 | 10: stale for 190 s |

`moves` also found what the scenario had not. The old gate could leave up to 84 ms after its path to the new one had
been cut, and the customer then had no gate for as long as the cut lasted. And a move that a new leader finished was
reported as having taken 494,898 s.

The simulator had also passed a gate that dropped one in five held frames. A handover of 0.3 ms at 300 packets a second
seldom holds one. Raising the rate a hundredfold would cost as much CPU. `moves` instead delays the paths that a marker
takes by up to 30 ms, which is free in virtual time, and also makes gates call handovers off.

Two first drafts of ours were wrong:

- `moves` allowed no loss at all, and 48 of 400 seeds failed. In 27, all that was lost was frames that the old gate had
  relayed into a path at the moment of its cut. Promise 3 allows 50 ms of that. Excusing those 50 ms would have hidden
  dropped held frames too, so the simulator counts the relayed frames that it destroyed, and excuses that many.
- Three more seeds of `restart` failed, under young leaders. In each, churn announced a withdrawn route again under a
  millisecond before End-of-RIB reached the reflector, which rightly flushed it. That ordeal now has no churn.

`two_blackouts` was written for the second total loss, which docs/guarantees.md then excused. It failed 22 of 200 seeds
at 1cbe39a, and none of 600 after 8f61bcd, with one reflector in two runs keeping stale routes as GoBGP does.

## The standby gate

At 35e47be, `gate_down`, `gate_stall`, `uplink` and `firewall` each passed 1,300 of 1,300 seeds. Before the standby,
`gate_down` had failed 35 of 100 and `uplink` 40 of 100. `moves` still failed 2 of 1,300. `host_down`, which is new, is
`one_fault` with BFD at 3 x 100 ms and a bound on loss, and it failed 49 of 600.

| seed | cause | now |
| --- | --- | --- |
| `host_down` 6, and most of the 49 | The owner failed just as a term started. A shadow called itself in step only once the owner had answered it at the new epoch, so it did not stand in, and the promotion waited 1.5 s. | A shadow that has reached the gate's mark says so by itself. |
| `host_down` 235 | A move could not finish, and each try held the frames twice as long. BFD packets are held too. | The customer's BFD bounds a handover. |
| `moves` 288 | The path to the next gate failed during a handover of 95 ms. The gate had looked only before it began. | It looks again before it leaves. |
| `moves` 1002 | A packet was held for 400 ms, and its route was withdrawn 294 ms after it was sent. The host rightly had no route for it. The lab allows a withdrawal 250 ms to overtake. | The oracle was wrong. `moves` allows 425 ms. |

We had expected the new standby to be where seeds fail. Three of the four causes were in handovers and promotions, and
showed only when a fast BFD or a bound on loss made a late recovery count as a failure.

## Two oracles that the standby proved wrong

- `FenceCheck` took the first host to speak in a term for its owner. When the owner stalls just then, the first is a
  stand-in, and the owner's own queued frames later looked like a predecessor's (3 seeds of 12,000). A shadow now counts
  as the owner from its first ARP packet or segment, neither of which a stand-in sends.
- A sandbox that restarts from an old copy forwards on older routes, which the lab allows for peers whose sessions
  end. In one seed of 100,000 the restarted host lost its power while its first segments still waited, and the other
  host then resumed the sessions. No peer could know of the restart, so `RestartWatch` now tells the checker of it.

## The last long run before release 0.1.0

At commit 12ed523, 100,000 fresh seeds were each run once.

| seeds | ordeal | failed |
| --- | --- | --- |
| 76,000, from 7,500,000 | as drawn | none |
| 24,000, from 7,400,000 | 2,000 of each that needs `--ordeal`, `claims` included | 7418191, in `cut_drains`: the gate reached no other I/O node, which is [P10](bugs/member-that-reaches-none-of-its-kind.md) |
