# One dead member of a gate's wide bond reset sessions with BFD at 3 x 300 ms

Bug LK1b. Fixed. Effect: routing.

**Found by** an independent test of links and joined sites, LK1. It is what was left of [that bug](link-dead-both-ways.md).

**How it showed.** One of four or more links failed both ways, and nothing took it out of the bond. A router's BFD packets all took that link, and the session ended before the gate handed over.

**Cause.** The gate found a dead port only when its turn came, which could take 17 probes. Two more causes showed once that was mended:

- A probe of the standby's own that was still on its way counted as lost, which began its 36 sound rounds again.
- A trial is settled by its router's next answer. Among 32 routers, one from before the fault was settled after the four losses, and brought the dead port back.

**Fix.** A BFD packet that is a quarter of its interval late has the gate *sweep* that switch: it tries all 17 ports, 4 ms apart, at four routers at most.
While it has lost a probe and is sweeping, or is being outdone by a standby, it ends no session at that switch. The router still hears the gate, whose packets change their port.
The standby's loss counts only if its next round has not made up for it, and a trial that is older than a loss mends no port.

**Tried.** On paper: to hand the customer over for the late packet alone. A new gate times BFD afresh, so every dead router would be found later.
To sweep at one router is quickest, but lets one customer fake a dead port. To pay for sweeps with the other extra probes lets one whose BFD is always late use those up.

**Test.** `tests/sim/dead_link_test.cc`: `DeadLinkUnderBfd`, at 3 x 100 and 3 x 300 ms, with 1 and 32 customers. `tests/interop/test_link_dead_both_ways.py`.

**Cost.** Three more probes a second for a router, at most. That pays for one sweep in about 10 s, so a link that dies within that time of another late packet is found as slowly as before.
So is one that none of the 17 ports takes, or that is dead only toward the gate. A gate looks at a customer's sessions up to four times in an interval, on its beats.
