# What four real daemons taught us

Topic: testing. Four BGP daemons stand on both sides of Perch. OpenBGPD proved unfit as a reflector.

## The problem

Perch had only spoken to itself and to the lab's speakers, which we wrote from the same RFCs with the same blind spots.
[docs/interop.md](../docs/interop.md) has the tables that came of putting BIRD 2.0.12, FRR 8.4.4, GoBGP 3.10 and
OpenBGPD 7.7 on both sides of it.

## How the tests are built

These choices were argued, not compared by trial.

- **A site for each cell,** not one site for each daemon. A site with etcd starts in about a second (0.7 to 1.0 s in
  four runs), a failure cannot spoil the next cell, and a cell can be run alone.
- **One process namespace for each test,** whose first process waits on a pipe from pytest. Nothing can be left running.
- **A reset is a change of TCP connection,** as the router's kernel lists them. The daemons count flaps in four
  different ways, and none can reset a session and keep its ports.
- **A slow link, not a huge table,** keeps a transfer open. At 1 Mbit/s, 20,000 routes take long enough for many
  moves, and the short queue adds loss. The proof is the sandbox's own counts: both of its sessions are part of the way
  through, in both directions, before the move and after it.
- **"With moves" means that each judgement is made twice,** with two moves of every sandbox between.

## What was wrong in Perch

We expected trouble in TCP and in the handover. There was none: the test of fifty moves passed on its first run, and
no daemon refused a message of ours. The one fault was in what we tell reflectors to do.

**`allowas_in` stopped at the reflector.** The sandbox accepted a path that held the provider's AS and sent it on. BIRD,
FRR and GoBGP check for their own AS on iBGP sessions too, and dropped it without a word. That also breaks a hub site
that passes spokes' routes back. `perch reflector-config` now turns the check off for BIRD, FRR and OpenBGPD.

## What is wrong in them

**OpenBGPD 7.7 ignores every withdrawal of a VPN route.** It counts the withdrawal and keeps the route. Our first guess
was our encoding of the label field (0x800000, as RFC 8277 recommends). But it ignores BIRD's withdrawals too, with no
Perch in sight, and a test keeps that proof. Old copies of its source step over the label's length but not its bytes,
which would explain it; we did not read Debian's. Routes do go when the session ends or at End-of-RIB, which is why its
crash results look well. We thought of two ways round, and built neither:

| option | why not |
| --- | --- |
| Before each withdrawal, announce the route again with no targets | The other sandboxes would lose it, but the reflector keeps it for ever. It doubles the updates, or needs a switch in the site's config. |
| Reset the session gracefully, so that End-of-RIB sweeps | A reset for each withdrawal. |

So 7.7 is unfit to be a reflector, and the config that we print for it says so first.

**GoBGP sends no peer a path that holds the peer's AS,** even over iBGP. With `allow-own-as` it accepts such a route
(only if that is set on the neighbour; on a peer group it has no effect), and still does not reflect it.

**GoBGP cannot keep a session whose hold time is 0.** Its first write fails with a timeout. That leaves no way to
show it our send hold timer: with any other hold time, a hold timer fires first.

**IPv6 routes on an IPv4 session need help.** OpenBGPD gives `::1` as their next hop. Two kinds of `set nexthop` filter
did not change that; it takes the first address of `lo`. GoBGP's routes learned from another peer arrived only once a
policy set their next hop. Perch treats an unusable next hop as a withdrawal, and `perch show peer` counts it.

**FRR turns BFD multihop when TTL security is on** for the neighbour, so it never meets our single-hop BFD.

## What surprised us

- We expected GoBGP's slow reconnect and OpenBGPD's lack of the N bit and LLGR to drop live routes when owner and shadow
  die together. Neither did. The replacement connects before OpenBGPD's hold timer fires, and GoBGP, which took 7 to
  16 s to let it in, kept the routes meanwhile. Only with no host left does OpenBGPD flush at its hold time, and then
  the routes are dead anyway.
- With a 90 s hold time OpenBGPD drops what a replacement has not refreshed after some 17 s, not 100. The replacement
  offers what is left of the 110 s as hold plus restart time, and OpenBGPD uses the restart time as its wait for
  End-of-RIB. So a table that takes longer than that to come back would have a gap there (argued, not measured).
- FRR sent its End-of-RIB a second after the session came up, and one test of ours took it for a leaked route.
