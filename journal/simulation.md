# Simulating a site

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

`tests/sim/weaken_rules.py 2000` removes one rule at a time from a copy of the source. With all of them in place, the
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
