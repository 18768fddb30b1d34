# Terms and gates

## The problem

A sandbox moves, and hosts crash, pause and get cut off. At every instant exactly one host may speak for a customer.
One stray SYN from a stale owner drops the real owner's session in BIRD, FRR and OpenBGPD, so "mostly one" is not
enough. And failover has a deadline: with a 9 s hold time, BIRD can leave as little as 3.75 s.

## Options

These were compared on paper. Only the last was built.

| option | why not |
| --- | --- |
| Leases from etcd | A host must stop when it cannot renew, so a partition of the controllers stops forwarding. That breaks promise 5. |
| An epoch that the controller writes to all I/O nodes | Every I/O node must hear before the new owner may start, so one silent I/O node blocks every move. A controller is on the failover path. |
| Consensus among three hosts for each customer | Three copies instead of two, and it still cannot stop a deposed leader's packets: something on the way out has to. |
| **One gate for each customer, and terms** | The thing on the way out is the arbiter. It decides alone, in one local step. The price is that the gate itself is hard to replace. |

## Decisions made while building it

**The new gate gathers the evidence, not the controller.** The alternative has hosts report "I have left" to the
leader, which then orders the start. That puts a controller, and perhaps an election, inside the customer's
outage, and makes safety depend on the leader's view. As built, the leader only proposes. It can be stale or wrong,
and the worst result is a term that never starts.

**Hosts leave single terms, not "everything below".** A promise in the style of Paxos is simpler, and was the first
plan. But suppose a gate move stalls because the new gate died. To kill that term its hosts must leave it, and with a
floor they would also leave the term that is serving, which costs the customer the whole 825 ms expiry for nothing.
Earlier terms are asked newest first for the same reason.

**One handover for everything.** Replacing only the shadow seems to need no marker. It does: the epoch changes, so
frames in flight under the old one would be refused. The owner passes the marker to itself.

**The gate waits for two answers.** The marker that returns through the journal can overtake the old owner's last
frames, which take another path. So the old owner also says `Stopped` behind them.

**Proof of death needs no registry.** "A new incarnation has registered, so the old one is gone" is unsound: a late
hello from the old one would declare the new one gone. Instead every bundle names the incarnation that it is for. A
process that gets a bundle for another one at its own address says so. The asker knew of that process before it
asked, so it cannot be a future one.

**The expiry is usually over before it is needed.** A host that leaves also says how long ago it last had a stamp
from the old gate. Its frames cannot outlive that stamp by more than 750 ms, so the wait is only what remains.

**Followers pull.** After a handover the shadow gets the old owner's last batches and the new owner's first on
different connections, in either order. Rather than sort that out, a follower tells each new owner where it stands,
and every copy keeps a short tail of the journal.
