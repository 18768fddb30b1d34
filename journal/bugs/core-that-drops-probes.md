# If the backbone drops probes, a living sandbox is taken for dead for 112 s

Bug W5. Fixed. Effect: routing.

**Found by** a developer or a reviewer; which was not recorded.

**How it showed.** In virtual time. It came with the fix of [T11](pe-never-heard.md). For 112 s after a sandbox first sees the routes of another
that its probes do not reach, it prefers any other path. If the hold time toward the reflectors is over 15 s (the default is 9), it also filters those routes
between the reflectors' keepalives: at 90 s, a route was there for 21 s of the first 120.

**Cause.** Such a sandbox looks like one that died 109 s before its routes came. A reflector between two keepalives looks like one that died
just before it would have withdrawn them. Promise 4 then leaves about 5 s to wait.

**Tried.** To filter only once the reflector's keepalive is overdue. That keeps the living sandbox's route, but keeps a dead one's until 141 s after its
crash. To trust the probes only once some PE has answered brings T11 back for a customer whose only other PE is dead. Given up, and the fix of T11 stays,
since T11 was worse: on a sound backbone it sent packets to a dead sandbox in spite of a living path, and kept its routes for over 120 s.

**Fix.** A sandbox that has missed a probe is asked inside MPLS in UDP as well, which the backbone must pass for its packets anyway. The label is IPv4 Explicit NULL, so the probe
needs no VPN's label and is answered for any PE, by a gate with no host too. The gate polices it as it does the plain one. The plain probe stays: it is all that 0.2.1 and other vendors answer.

**Test.** `tests/sandbox/pe_watch_test.cc`: `PeProbes.TellTheLivingFromTheDeadThoughTheCoreDropsIcmp`. It replaces two tests that stood in for the backbone by giving no answer to any probe. They had the
same inputs as their neighbours that need the opposite outcome, so no probe could have passed them.

**Cost.** On a backbone that drops ICMP, three packets and 1 s for each probe. A sandbox or gate of 0.2.1 counts the tunnelled probe as a drop.
