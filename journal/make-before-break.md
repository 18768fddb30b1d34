# Make before break

Topic: ownership. A move copies the sandbox while it runs, and the gate holds its frames for the moment of the switch.

This entry was written afterwards. Its figures are from the pages that it links to; no trial was made for it.

## The problem

A host is drained every night, with tables of up to 900,000 routes on it. A move may reset no session, and may lose
packets for 50 ms at most. But a full table takes [over 200 ms](copying-tables.md#ship-it-built-or-rebuild-it) to cross
at the pace that a small machine can bear, and it changes all the while.

## Options

| option | how it fares | evidence |
| --- | --- | --- |
| Start a new router, and let graceful restart bridge the gap. This is what operators do today. | With BIRD and one full table, every session is reset, 899,000 UPDATEs go to the backbone, and packets are lost for about 8 s. | [measured](table-runs.md#what-an-operator-does-today) |
| The same, with the forwarding table copied first | The gap falls to between 6 and 19 ms. The resets and the UPDATEs remain. | measured, on the same page |
| Stop the sandbox, copy it, and start it elsewhere | The pause grows with the table, and for a full one is over four times the limit. | arithmetic |
| Copy while it runs, and drop frames during the switch | TCP's sender backs off. In a prototype whose TCP had no reassembly, 4 of 5 transfers then crawled. | [measured](tcp-in-the-sandbox.md#whose-tcp) |
| **Copy while it runs, follow its journal, and hold frames at the gate during the switch** | The frames are held for about 0.4 ms, whatever the table. A drain of 150 customers loses no packet, and the backbone hears nothing. | [measured](performance-runs.md#the-drain) |

The last was chosen. It also needs little that a failover does not: the target of a move is just one more follower of
[the journal](input-journal.md).

## What it costs

A move needs room for a third copy while it lasts, and the gate needs memory for the frames that it holds. A drain also
takes as long as its copies do, which on hosts with no CPU to spare [was tens of seconds](small-machines.md).

## Wrong guesses

Each of these is told where it was found.

- That the marker's return proves that the old owner is done. It can [overtake the owner's last
  frames](terms-and-gates.md#decisions-made-while-building-it).
- That a stopped owner may let its held segments go, as the target will have the journal. But [a handover can be called
  off](simulation.md#what-it-found).
- That copying from the shadow spares the owner. At first it [made the shadow fall
  behind](baseline.md#what-stood-in-the-way), and the owner waited for it.
- That a copy always ends. One of a customer that floods UPDATEs [did not](copying-tables.md#no-snapshot).
