# How the lab knows the right answer

Topic: testing. The lab computes every table from a seed, and keeps only a few bits a route.

## The problem

The lab has to check every packet and every route of a fleet: 900,000 sessions, 300 million routes, 2 million
packets a second in each site. Each route goes to at least four peers. At 30 bytes a stored route that is over
30 GB, and the peers run on machines of 4 GB whose clocks do not agree. A checker that is lenient or wrong also
makes every other result worthless.

## Options

These were argued, not built; only the chosen ones were measured.

**Dividing the work.** By role (a reflector process, router processes, traffic generators) is how a real network
looks. But then a packet is sent by one clock and received by another, and every churned route has to be told to
every checker. By customer, one thread plays both ends, with one clock and nothing shared. The price is that each
reflector is many switches with one address, so the lab cannot show how a real reflector copes with 2,500 clients.
We divide by customer.

**Holding tables.**

| | memory | what it can say |
| --- | --- | --- |
| store what is received | tens of bytes a route and peer | everything |
| a running digest for each peer | none | that something is wrong, but not what, and nothing about duplicates |
| bits over a table that is computed | 5 bits a route and peer | which route, and whether an update was needed |

We keep bits. That needs prefix and route number to be computable from each other, which a keyed permutation for
each prefix length gives. Longest match is then at most 18 inverse permutations. The region that the prefixes fall
in grows with the table; in a fixed space, a table of 50 routes would never nest or overlap another.

**Seeing a config change.** A marker route for each change would grow without bound. One marker whose address is
the version shows the newest change in effect, all before it, and any step back.

## Measured

One run each, on a 32-core machine with a load average of 40 to 60, so the times are pessimistic.

| | |
| --- | --- |
| all shards of `drain-150.yaml` (34 million routes awaited), before any session | 67 MB, 0.7 CPU s to set up |
| all shards of `full-site.yaml` (76 million, 75,000 sessions), likewise | 219 MB, 1.9 CPU s |
| one shard with 400,000 IMIX packets/s, 9,060 sessions and 2,000 changes/s | 74% of a core; no function over 7% |

So a shard is planned for 250,000 packets/s. The figure for plain framing, 60,000, is a guess.

## What we got wrong

The first real drain passed the checker at once. Its own mistakes were found by running it against sandboxes that
did nothing wrong, by fault scenarios, and most of all by the simulator's thousands of seeds.

- **"Any reset excuses a wrong exit."** While a sandbox lacks a router's routes, packets rightly follow a covering
  route. We excused that during any outage of the customer, which was too lenient (any session would do) and too
  strict (a sandbox can give a session up a hold time before the peer notices). Now the verdict waits a hold time,
  and needs the very sessions that bring the longer matches to have been lost.
- **"The first covering route explains the exit."** Several can lead to the same exit. Stopping at a withdrawn one
  accused a good sandbox of being a stale owner in 2 of 12,000 seeds.
- **"A change has taken effect once nobody is waiting for it."** When the only peer that was waiting lost its
  session, the change counted as done although it had not even reached the sandbox: 3 of 4,000 seeds. Its origin
  now waits too, until TCP has acknowledged it.
- **"New bytes on a replaced connection mean a second owner."** One owner can close a connection, open the next, and
  still be retransmitting the old one's NOTIFICATION.
- **"Whatever End-of-RIB sweeps is a withdrawal against Perch."** A restarted sandbox never knew the routes that churn
  withdrew meanwhile. `crash-80-no-copy.yaml` showed 30,075 withdrawals; in a smaller run, all were of that kind or
  were replaced markers.
- **"Who speaks longest is the gate."** A gate that moved away and back within a second looked like late frames. The
  sandbox's gratuitous ARP is the better sign.
- **Peers that never ask.** They knew the sandbox's MAC and so never solicited it. The sandbox then had to resolve
  IPv6 next hops under load, and two packets were overtaken while it did. Real routers ask first; now ours do.
- **The same AS in every site.** Routers of a VPN took each other's routes for loops, as real ones would. Such
  customers now get `as_override`.

## How we know that it catches faults

`tests/lab/checker_test.cc` runs a shard against real sandboxes and doctors one thing: a frame is dropped, repeated,
held, damaged or redirected, a segment is forged, or a policy is changed behind the lab's back. Most tests demand
that exactly the expected counters move, and by how much. `peers_test.cc` is the other half: with nothing doctored,
no feature may raise an alarm.
