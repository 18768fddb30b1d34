# Testing the edge against Linux

Topic: testing. Bad links, sequence wrap and full tables are reached from outside, with no switch in the product.

Unit tests had covered forwarding, TCP and RFC 7606 before any of it met a running site. This is what the tests in
`tests/interop` had to do to reach the same cases from outside, and what they found.

**A bad link.** Our kernel has no netem, so a thread carries frames between two packet sockets, and loses, repeats and
reorders 5% each.

**Sequence wrap.** Linux's first number can be set through TCP_REPAIR. The sandbox's is random, and we did not want a
switch in the product for a test's sake. Shifting the numbers in the link would wrap only Linux's view of them. So the
test hangs up and dials again until the sandbox draws a number near the top, and the link checks that the wrap was
really crossed.

**Every attribute of a million routes.** BIRD's static routes cannot carry them all, so BIRD learns the table from a raw
feeder. FRR's side is read from its MRT dump. The table has no extended communities or unknown attributes; small tests
cover those.

## What they found

The routes and packets were right on the first run. What was wrong was mostly what is counted:

- A TCP segment with a right checksum and a bad header was dropped without a count.
- LOCAL_PREF, ORIGINATOR_ID and CLUSTER_LIST from a customer, and the attributes that could steer the backbone, were
  discarded without one.
- A malformed IPv6 extended community or ATTR_SET was discarded, where RFC 7606 wants the route withdrawn.
- A session's error counters, MD5 and max-prefix state were in no text that `perch` printed. Hence `perch show peer`.
- [Flooded unicast](flooded-unicast.md) is forwarded twice after a gate moves.

One lost ping looked like a fault in moving gates, and was the test's own. It ran `ip neighbour flush` after each move,
to make the host broadcast. We tried each alone, 3 runs of 80 rounds with pings every 2 ms: flushes with no moves lost
pings in all three; moves with no flush, or with `ip neighbour delete`, lost none. Our guess is that `flush` repeats
until the table is empty, and so also removes the new entry with the packet that waits on it.

## Figures

From `scripts/full-table`: 900,000 IPv4 and 100,000 IPv6 prefixes in 177,753 attribute sets. One run each, on 32 shared
cores at a load of about 40.

From BIRD through a sandbox, a BIRD reflector and another sandbox to FRR took 14.8 s, in which each sandbox moved 15
times.

A change of policy, with a ping through the same sandbox every 2 ms. None was lost. Round trips are in ms.

| policy | change | in effect after | announced | withdrawn | median | 99% | longest |
| --- | --- | --- | --- | --- | --- | --- | --- |
| import | at rest | | | | 0.09 | 0.35 | 0.9 |
| | a term that matches nothing | 1.66 s | 0 | 0 | 0.50 | 1.3 | 8.3 |
| | reject the /22s, tag the /16s | 1.25 s | 13,052 | 105,862 | 0.50 | 1.3 | 6.3 |
| | and back | 1.46 s | 118,914 | 0 | 0.48 | 1.5 | 7.7 |
| export | at rest | | | | 0.23 | 0.48 | 4.3 |
| | a term that matches nothing | 1.14 s | 0 | 0 | 0.80 | 2.1 | 6.7 |
| | reject the /22s, tag the /16s | 1.55 s | 13,052 | 105,862 | 1.2 | 2.8 | 7.4 |
| | and back | 1.48 s | 118,914 | 0 | 1.1 | 5.8 | 10.4 |

The counts are exactly the differences. "Delays no packet" is not literally so: packets and the walk share a thread, and
the median round trip, which crosses the sandbox twice, grows by 0.4 to 1 ms. How much of the longest is the walk's, and
how much the machine's, was not separated. A later run, at a load of 76, had the same counts and much the same medians,
but a 99% of 8 to 13 ms and a longest of 24 ms. It also changed the policy while the sandbox moved 2 to 4 times, with
the same counts again. The tests judge loss and counts, and only print the delays.
