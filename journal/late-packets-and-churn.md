# A misdelivered packet that the lab's model had made up

Topic: testing. A rare misdelivery was the lab's: its model forgot a route change that had overtaken a late packet.

## The problem

Twice, on a machine with too few cores, a run failed because exactly one packet came out at the wrong router of the right
customer. The evidence named the two routers and nothing else. Our guesses were a stand-in whose FIB lacked a change that a
peer had seen, an owner that advertised a route before it forwarded by it, and a fault in the lab.

## How we traced it

First the evidence was made to give the packet's delay, each route that holds its destination, and that route's last changes.
Five small runs then showed nothing. Four had BFD, whose resets explain a packet on a shorter prefix, and one only paused
nodes. This scenario, with the whole lab on one core (`taskset -c 0 perch-lab run FILE --no-pin --seed N`), shows it in every run:

```yaml
name: late-packets
fleet: {controllers: 1, io_nodes: 3, hosts: 4}
customers:
  - {group: branch, count: 100, routes: 200, sessions: 8, graceful_restart: 0.5}
load: {pps: 30000, framing: plain, churn_per_s: 2000}
steps:
  - {at_s: 2, pause: [io-0], for_s: 4}
  - {at_s: 10, pause: [io-1], for_s: 4}
run_s: 22
```

```
came out at router-5, not at router-2, after 1.729 s; routes, timed from its sending:
11.14.0.0/22 via router-2 (withdrawn at +0.699 s, back at +1.751 s, still awaited) 11.14.0.0/16 via router-5 (never changed)
```

Perch was right: the /22 was withdrawn while the packet was on its way. The lab's rule allows for that, but the model kept
only a route's last change. A packet's arrival is the kernel's stamp, and the lab reads the packet later. The route came back
between the two, so the model saw one change, after the arrival.

| of 31 verdicts in seeds 1 to 7 | what the model had forgotten |
| --- | --- |
| 27 | a withdrawal during the flight, as the route came back before the lab read the packet |
| 3 | an announcement during the flight, as new attributes followed it |
| 1 | that a longer prefix was absent during the flight, so that a change to a shorter one decided |

## What changed

The model keeps the times of each route's last withdrawal and last return. A packet was overtaken if either falls within its
flight. A longer prefix hides shorter ones if it was there when the packet was sent, and no longer if it is there when the lab
looks. That is stricter in one case: a change to a shorter prefix used to excuse a packet if the longer one was withdrawn after
the arrival. No limit changed. Seeds 1 to 12 now give no misdelivery.

We did not build two other mends. To judge by the time of reading would excuse changes that came after the arrival, and mend
only the first row. A full history needs a rule for trimming it, and differs only if a route comes or goes twice more before the
lab reads the packet.

## What is not proved

The two first runs did not record their routes' changes. The one whose report we kept fits: its exits were those of a /18 and of
the /16 around it, and one packet in a hundred took over 1.2 s.
