# If the backbone drops probes, a living sandbox is taken for dead for 112 s

Bug W5. Open. Effect: routing.

**Found by** a developer or a reviewer; which was not recorded.

**How it showed.** In virtual time. It came with the fix of [T11](bug-pe-never-heard.md). For 112 s after a sandbox first sees the routes of another
that its probes do not reach, it prefers any other path. If the hold time toward the reflectors is over 15 s (the default is 9), it also filters those routes
between the reflectors' keepalives: at 90 s, a route was there for 21 s of the first 120.

**Cause.** Such a sandbox looks like one that died 109 s before its routes came. A reflector between two keepalives looks like one that died
just before it would have withdrawn them. Promise 4 then leaves about 5 s to wait.

**Tried.** To filter only once the reflector's keepalive is overdue. That keeps the living sandbox's route, but keeps a dead one's until 141 s after its
crash. To trust the probes only once some PE has answered brings T11 back for a customer whose only other PE is dead. Given up, and the fix of T11 stays,
since T11 was worse: on a sound backbone it sent packets to a dead sandbox in spite of a living path, and kept its routes for over 120 s.
This one needs a backbone that does not meet [the requirements](../docs/sandbox.md#neighbours-and-bfd), and ends by itself.

That holds only for this probe. One inside MPLS in UDP, which the backbone must pass anyway, would tell the two apart, if it were answered for any PE. It was not built.

**Test.** Expected to fail: `tests/forwarding/pe_watch_test.cc`: `UnheardPe.IsNotSilentIfTheCoreDropsAllProbes`; `tests/bgp/dead_reflector_test.cc`:
`SeldomHeardReflector.KeepsTheRouteOfALivingSandboxIfTheCoreDropsAllProbes`. The attempt failed its neighbour, `DoesNotProlongTheRouteOfAPeThatWasNeverHeard`.

**Until it is fixed.** Let the backbone pass ICMP types 42 and 43 between sandboxes. If it cannot, keep `hold_s` toward the reflectors under 15.
