# A standby gate

Topic: ownership. A term has a second gate, which takes over by the consent of the gate or of both hosts. The gate and one host can veto it.

**Problem.** A host's death was invisible, but an I/O node's was not. A silent gate cost 909 ms and every session with
default BFD, and with no majority of controllers its customers were down until the controllers returned. The 909 ms were
mostly rule 4's wait of 825 ms for the old gate's queued frames to expire. I/O nodes are patched every night too.

So each customer needed a second gate that already holds its config, and that the hosts can turn to by themselves.

## What must the next term prove about the standby?

The plan was a separate standby term, committed in advance, and "a term like any other": a later term must prove it dead
by rule 2, that is by the word of the standby or of both hosts. All three options below were argued, and the last was
modelled and built.

- **Rule 2 as it stands.** With three racks and four members, the standby shares a rack with a host. When that rack is
  lost, neither the standby nor both hosts can answer. The customer keeps running, but can get no new shadow until
  somebody fences the rack. The first version recovered from that alone, so this would have been a step back.
- **A short lease in place of the expiry.** If a gate could send only within 45 ms of an echo, the wait would be over
  when the hosts notice, and any host could go on at once. But then a host that is 45 ms behind on its socket can send
  nothing at all, BFD included. That turns overload into resets.
- **Consent and veto.** The standby needs the consent of the gate, or of every host. A member leaves a term once, in
  favour of one successor. So the gate and any one host can bar the standby without asking it, as their pair meets both
  of its quorums. Chosen. It adds one field to `LeaveAck`, and one map to each member.

The standby is then simply a fourth member of the term, with two more epochs. The leader needs no new kind of move: it
chooses a standby whenever it makes a term.

A standby counts only explicit consent. A host that has restarted may have vetoed and forgotten, and with "gone counts
as consent" the model finds two owners (weakening 9).

## The window inside a handover

The owner's veto must come before the next term starts. The cheap way is to let `Stopped` carry it. But if the gate then
dies, the old standby is barred, and the next standby has another owner, which must wait 825 ms and so loses BFD. The
window would be about a millisecond for each move. In a drain of 150 customers in 3 s over four gates, that is about one
gate failure in a hundred.

| option | cost |
| --- | --- |
| accept the window | a reset after one failure, which is what this work was to end |
| a fifth epoch, for the old owner through the new standby | a third host in every rule |
| always move by way of a term in which the old owner is the shadow | two terms for each move |
| **the gate leaves first, and then asks the owner for its veto** | one more round trip while frames are held |

With the last, an owner that has vetoed knows that its frames have all left, and tells the next standby that nothing
remains to expire. An owner that has not vetoed can still consent. In the simulator, with hops of about 0.15 ms, the
marker is back after 0.46 ms and the next term starts after 0.77 ms.

## A gate that wakes

The plan said that a gate which wakes should send nothing until the owner has echoed a new stamp. That would drop the
owner's segments and BFD packets after every stall, also in a site with one I/O node, where nothing fails over. We let
the queued answers out instead. They are the present owner's own, so rule 4 allows them. They can draw the switches back
for a moment, but the old gate relays, and the owner announces itself again when it hears that gate. The plan also had
the sandbox announce itself until the old gate had left or was gone. A gate without power never does either, and a gate
that is not heard has let nothing out but the one batch below, which the next keepalive corrects.

## What no design can close

A gate checks the epoch and then calls the kernel. If it is paused between the two, that batch leaves late. Any check
must be made before the frame is on the wire, and any machine can be paused after its last check; moving the check into
the kernel or the card only moves the gap. Only the receiver could reject the frame, and a VXLAN switch knows no epochs.
To a peer this is the same as a frame that the network delayed: the batch was the owner's, and within the mark.

The gap can be made small, and we had left it wide. Frames were checked one by one as a batch of up to 1,024 gathered,
which is most of a busy gate's time. In one run on an overloaded machine a gate woke after 8 s and let out 497 frames.
`Egress` now reads the clock once more, just before it calls the kernel, and drops a batch that is older than 750 ms.

## Wrong guesses

- **One-way cuts took 150 ms, not 50.** A node counted a peer as heard while the peer's echo was under 100 ms old. We
  nearly shortened that slack, which would have made busy nodes look dead. The echo of a busy peer lags but advances,
  and that of a deaf peer stands still. So a bundle now counts only while the echo advances. The simulator's `gate_down`
  went from 12 failures in 300 seeds to none.
- **A gate that gets a customer back relayed the first frames straight back.** It was still relaying from the time that
  it had left, and the next term now starts a round trip after the held frames arrive. 4 of 200 seeds lost a packet. A
  relayed frame names its term, and the gate now goes by that.
- **A gate that woke in a handover held its frames for its own next term,** though the hosts had gone to the standby.
- **A standby that is sent frames does not always start.** The hosts consented to it just as their stalled gate woke
  with a planned term pending. The gate relayed its frames to the standby, and then fenced the standby term before that
  had started. Seed 27935 lost the 19 packets that the standby held. An idle node now passes such frames on to the
  successor's gate. It still drops what comes to it directly, which behind a flooding switch would be a second copy.
- **The first model could not show that a member which is gone must not count as consenting.** It let a process crash
  only before it had left, and kept its answers readable afterwards.
- **One timer repeated Serve to both hosts.** If the owner was not heard as the term started, the timer ran at the
  shadow's slow pace, and an owner that came back 0.2 ms later waited 50 ms. One seed of 100,000 lost 9 packets so.
- **An outage of 200 ms is not safe under BFD at 3 x 150 ms.** It can take two packets, and the third is then due at the
  very end of the detection time: one seed of 100,000 reset a session. A sandbox now sends BFD at once through a new gate.
- **A correct model did not make correct code.** A second reader compared the two line by line after 10,000 clean seeds,
  and found four differences. Each now has a unit test that failed first.
  - A gate stopped fencing older terms once it had any high-water mark from a later one. The mark that stands in for a
    lost one proves nothing, so a cut-off owner could go on beside the new one. The model had the guard.
  - A host that had consented to the standby of the *next* term stopped asking for it, and nobody else would.
  - A member that had forgotten how it left a term named the wrong successor, which counted as a veto. It now says that
    it does not know, which is neither answer. The model had the same fault, and hid it by remembering more.
  - An owner that had handed over named itself as the holder of the latest state.

## What the standby costs

`drain-150.yaml --seed 601`, three alternating runs of each on an idle machine, just before and just after the standby:

| | before | after | medians |
| --- | --- | --- | --- |
| packets lost | 0, 0, 0 | 0, 0, 0 | |
| CPU of the hosts, s | 126.8, 134.2, 124.6 | 130.1, 124.1, 132.7 | +2.6% |
| CPU of the I/O nodes, s | 65.7, 67.3, 65.4 | 67.5, 63.5, 68.0 | +2.8% |
| largest host, MB | 443, 442, 494 | 444, 494, 443 | +0.2% |
| largest I/O node, MB | 33.6, 33.8, 33.2 | 34.3, 33.2, 33.6 | 0% |
| drain, s | 2.07, 3.21, 2.38 | 2.77, 2.36, 2.76 | +16% |

The means of the drain differ by 3%. Three runs cannot show that it is within 5%.
