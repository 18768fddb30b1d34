# Terms and gates

Topic: ownership. One I/O node, the customer's gate, decides which host may speak for it. There are no leases, and controllers only propose.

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

A customer's *gate* is the one I/O node that all its frames pass. A *term* names the gate, the owning host and a shadow
host. [ownership.md](../docs/ownership.md) has the five rules that follow from this.

## Decisions made while building it

**The new gate gathers the evidence, not the controller.** The alternative has hosts report "I have left" to the
leader, which then orders the start. That puts a controller, and perhaps an election, inside the customer's
outage, and makes safety depend on the leader's view. As built, the leader only proposes. It can be stale or wrong,
and the worst result is a term that never starts.

**A host leaves one term at a time.** The first plan was a promise in the style of Paxos, "I will act in no term below
this one", which is simpler. But suppose that a gate's move stalls because the new gate died. To kill that term its
hosts must leave it, and with such a promise they would also leave the older term that is still serving. That costs the
customer 825 ms, the wait for old frames to expire, for nothing. For the same reason a new gate asks about the newest of
the earlier terms first.

**One handover for everything.** Replacing only the shadow seems to need no marker. It does: the epoch changes, so
frames in flight under the old one would be refused. The owner passes the marker to itself.

**The gate waits for two answers.** In a handover the gate sends an end marker to the old owner, who passes it to the
new one behind its journal, who returns it. That can overtake the old owner's last frames, which take another path. So
the old owner also says `Stopped` behind them.

**Proof of death needs no registry.** "A new incarnation has registered, so the old one is gone" is unsound: a late
hello from the old one would declare the new one gone. Instead every bundle names the incarnation that it is for. A
process that gets a bundle for another one at its own address says so. The asker knew of that process before it
asked, so it cannot be a future one.

**The expiry is usually over before it is needed.** A host that leaves also says how long ago it last had a stamp
from the old gate. Its frames cannot outlive that stamp by more than 750 ms, so the wait is only what remains.

**Followers pull.** After a handover the shadow gets the old owner's last batches and the new owner's first on
different connections, in either order. Rather than sort that out, a follower tells each new owner where it stands,
and every copy keeps a short tail of the journal.

## How we know that the rules hold

The options above were not measured against each other, but the result was checked in two ways. [A Spin
model](../spec/README.md) explores every order of events over two and three terms. [The
simulator](simulation.md#every-rule-is-needed) runs the real code, and fails when any one rule is taken out. Neither
found two owners with the rules in place. The simulator did find [eight faults](simulation.md#what-it-found) in what the
rules leave open.
