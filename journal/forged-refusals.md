# A refused connection that is not true

Topic: ownership. A refused connection is only a hint. To count it as proof gave two owners behind a firewall.

**Problem.** A refused connection counted as proof that a process is gone, at once and for good. TCP's reset cannot be
signed. Reading the code showed it to be worse than [security.md](../docs/security.md) said. A new link between two
nodes starts out in doubt, and a connection is tried at once to see whether it is refused. So a forger did not even have
to silence anyone, only to be quicker than a heartbeat. And a node that had been called gone was never listened to
again.

**It cannot be made sound.** A gate and a host that are dead, and a pair that serves behind a partition, differ to
everyone else only in that reset. The options were argued:

- **Take only sealed proof:** a successor at the address, or a fence. Sound, but a gate and a host that are killed and
  not restarted would wait for the operator, as would a site whose supervisor is slow.
- **Wait before believing any refusal.** Every crash of a gate would take that much longer, and BFD leaves 600 ms.
- **Believe it at once where a mistake is harmless, and let sealed evidence overrule it.** Chosen.

A promotion is safe whether or not the owner lives. So is a new term once every old host has said that it left. That
covers every single crash, which is no slower than before. Only a term that starts without some host's word rests on the
refusal, and there it must stand for 400 ms of our own running time. Heartbeats go on meanwhile, and an answer to a
later one withdraws the refusal. The node also reports the refusal to the leader. If the leader then gets a report from
the accused process, it tells all nodes that this one is alive, which takes 200 ms at most.

**Cost.** A gate and a host that are killed together are replaced up to 400 ms later. Their sessions restart anyway.

**Not done.** Asking other nodes whether they hear the accused. A node's report lists only those that it does not hear,
as a list of those that it does would be the whole site.

**A wrong guess.** The first test (`tests/sim/forged_refusal_test.cc`) looked for frames of two owners, and passed with
the fix taken out. Presumably a leader that hears the old gate releases it too soon for that to show. The test now asks
that no term starts at all, which fails without the fix.

## Later: a refusal is never proof

The bound above did not hold. A firewall that rejects, as iptables does by default, parted a gate and an owner from the
other nodes and from the leader. Nobody was left to contradict the refusals, so after 400 ms a second gate started: two
owners for 15 s, and 116 resets (`rejecting-firewall.yaml`). The simulator, once taught such firewalls, found two gates
in 64 of 400 seeds.

We took the first option after all. A refusal now only hastens what is safe anyway: a promotion, a failover, and the
leader's proposal of a term. That removed the 400 ms, the leader's list of processes that were wrongly refused, and the
message that carried it. The price is the one foreseen. A gate and a host that are both killed, and not restarted, wait
for `perch fence` or the power-status hook. Under systemd they are restarted, and the successor is the proof.

The same review removed a second timer. A host left a gate that it could hear once the next gate had asked for 5 s, so
that a move over a bad path between gates would finish. It finished by way of rule 4's wait: 829 ms lost, and BFD reset
(`gate-move-cut.yaml`). A host now never leaves a gate that it hears, and the move waits for the path.
